package org.mailrewind.smtp;

import java.util.concurrent.Semaphore;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.ReceivePacer;

/**
 * What the sessions of one listener share.
 *
 * @param spoolHeapBudget one permit per email byte in the heap; never waited for
 */
record ServerContext(
        SmtpDialect dialect,
        MailboxClient client,
        SmtpOptions options,
        Semaphore spoolHeapBudget,
        ReceivePacer receivePacer,
        SmtpMetrics metrics) {}
