/** What a group's leader writes to the backup and deletes from it. */
package org.mailrewind.backup.upload;
