package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PartHeaderMemoryTest {
    @Test
    void fieldsThatAPartDoesNotKeepAreNotCharged() throws SieveSyntaxException {
        String header = "Content-Type: multipart/mixed; boundary=b\r\n\r\n";
        String part = "--b\r\n" + "X-Padding: value\r\n".repeat(1000) + "\r\ntext\r\n";
        ByteBuffer email = ByteBuffer.wrap((header + part.repeat(50)).getBytes(UTF_8));
        AtomicLong usedBytes = new AtomicLong();

        SieveScript.compile("require \"body\"; if body :contains \"needle\" { discard; }")
                .evaluate(
                        new SieveInput("", "", email.limit(), email.slice(0, header.length()), () -> email, _ -> true),
                        usedBytes::addAndGet,
                        null);

        assertThat(usedBytes.get()).isBetween((long) email.limit(), 2L * email.limit());
    }
}
