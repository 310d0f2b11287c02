/** Header and MIME structure scanning over raw bytes. No I/O. */
package org.mailrewind.mime;
