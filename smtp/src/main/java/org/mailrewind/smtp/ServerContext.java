package org.mailrewind.smtp;

import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.ReceivePacer;

/** What the sessions of one listener share. */
record ServerContext(
        SmtpDialect dialect,
        MailboxClient client,
        SmtpOptions options,

        ReceivePacer receivePacer,
        SmtpMetrics metrics) {}
