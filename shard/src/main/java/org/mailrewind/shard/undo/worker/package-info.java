/** Replays mailboxes and builds their cutovers, on any replica. It reads views and changes no replicated state. */
package org.mailrewind.shard.undo.worker;
