/** Rebuilds groups and single mailboxes from a backup. */
package org.mailrewind.backup.restore;
