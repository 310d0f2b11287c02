/** The layout of a backup, and what it can restore. */
package org.mailrewind.backup.catalog;
