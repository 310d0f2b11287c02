/** Import from Maildir and mbox, and export to Maildir, through the admin API. */
package org.mailrewind.cli.migration;
