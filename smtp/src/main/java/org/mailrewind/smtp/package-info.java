/** SMTP and LMTP sessions. */
package org.mailrewind.smtp;
