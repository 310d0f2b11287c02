package org.mailrewind.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentifiersTest {
    @Test
    void foldsCaseAndUnicodeFormOfAddresses() {
        assertThat(new Address("IVAN@Example.ORG").value()).isEqualTo("ivan@example.org");
        assertThat(new Address("E\u0301@example.org")).isEqualTo(new Address("é@example.org"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ada", "@b", "a@", "a@b@c", "a b@c", "a@b\r\nBcc:c", "<a@b>", "\uFEFFa@b"})
    void refusesInvalidAddresses(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> new Address(text));
    }

    @Test
    void derivesMailboxIdFromSha256() {
        assertThat(MailboxId.of(new Address("Ada@example.org"))).hasToString("cfe00dde46ef9426");
    }

    @Test
    void dividesIdsIntoEqualUnsignedRanges() {
        assertThat(new MailboxId(0).getShardIndex(6)).isZero();
        assertThat(new MailboxId(Long.MAX_VALUE).getShardIndex(6)).isEqualTo(2);
        assertThat(new MailboxId(Long.MIN_VALUE).getShardIndex(6)).isEqualTo(3);
        assertThat(new MailboxId(-1).getShardIndex(6)).isEqualTo(5);
    }

    @Test
    void roundTripsEmailAndMessageIds() {
        assertThat(EmailId.parse("M5f2c")).isEqualTo(new EmailId(0x5f2c)).hasToString("M5f2c");
        MessageId largest = MessageId.of(MessageId.MAX_POSITION, MessageId.MAX_ORDINAL);
        assertThat(largest.getPosition()).isEqualTo(MessageId.MAX_POSITION);
        assertThat(largest.getOrdinal()).isEqualTo(MessageId.MAX_ORDINAL);
        assertThatIllegalArgumentException().isThrownBy(() -> MessageId.of(1, MessageId.MAX_ORDINAL + 1));
        assertThatIllegalArgumentException().isThrownBy(() -> EmailId.parse("M-1"));
    }

    @Test
    void givesEachClientAddressOneEncoding() {
        assertThat(ClientAddresses.encode("2001:DB8::1"))
                .isEqualTo(ClientAddresses.encode("2001:db8:0:0:0:0:0:1%eth9"));
        assertThat(ClientAddresses.format(ClientAddresses.encode("::ffff:192.0.2.1")))
                .isEqualTo("192.0.2.1");
        assertThatIllegalArgumentException().isThrownBy(() -> ClientAddresses.encode("not-a-literal"));
    }
}
