/** Blocking clients for virtual threads: IMAP, SMTP, LMTP and the front-ends' verb API. */
package org.mailrewind.bench.session;
