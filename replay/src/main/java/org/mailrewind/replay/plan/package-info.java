/** Undo rules 1 to 3: the plans with and without the open repair, and where they differ. Nothing here depends on messages. */
package org.mailrewind.replay.plan;
