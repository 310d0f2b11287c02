package org.mailrewind.smtp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.client.proto.MailboxRequest.OperationCase.CHECK_RECIPIENT;

import org.junit.jupiter.api.Test;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.FailureCode;

class DeliveryMetricsTest extends SmtpFixture {
    @Test
    void unavailableRecipientCountsAsNotStoredAndFullMailboxDoesNot() throws Exception {
        shards.intercept(CHECK_RECIPIENT, "unreachable")
                .completeExceptionally(new UnavailableException("no leader", false));
        shards.intercept(CHECK_RECIPIENT, "full")
                .completeExceptionally(new RefusedException(FailureCode.FAILURE_CODE_OVER_QUOTA, "full"));

        openSession(SmtpDialect.SMTP)
                .send(MAIL, "RCPT TO:<unreachable@example.com>", "RCPT TO:<full@example.com>")
                .expect("250", "451", "452");

        assertThat(registry.get("mailrewind.smtp.deliveries")
                        .tag("outcome", "not_stored")
                        .timer()
                        .count())
                .isEqualTo(1);
    }

    @Test
    void emailWithoutSpoolSpaceCountsForEachRecipient() throws Exception {
        SmtpOptions options = SmtpOptions.defaults("mx.example.com", spoolDirectory.resolve("missing"));
        startData(openSession(SmtpDialect.SMTP, options), "a", "b")
                .send("x".repeat(500_000), ".")
                .expect("452 4.3.1");

        assertThat(registry.get("mailrewind.smtp.deliveries")
                        .tag("outcome", "not_stored")
                        .timer()
                        .count())
                .isEqualTo(2);
    }
}
