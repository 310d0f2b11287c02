package org.mailrewind.shard.filter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.sieve.SieveInput;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.sieve.SieveTarget;

class BodyTestCacheTest {
    private static final String HEADER = "Subject: report\r\n\r\n";

    private final BodyTestCache cache = new BodyTestCache();
    private int bodyReadCount;

    @Test
    void slowBodyTestsRunOnceForAllRecipientsAndAttempts() {
        String commands = """
                if body :regex "lotter(y|ies)" { discard; stop; }
                if allof (body :regex "inv(o|0)ice", envelope :localpart "to" "ann") { fileinto "Work"; }
                """;

        assertThat(List.of(filterEmail(commands, "invoice", "ann"), filterEmail(commands, "invoice", "bob")))
                .containsExactly(List.of("Work"), List.of("INBOX"));
        assertThat(bodyReadCount).isOne();
        assertThat(filterEmail(commands, "lottery", "ann")).isEmpty();
    }

    @Test
    void testWhoseKeyHasAVariableIsSharedOnlyForTheSameValue() {
        String commands = """
                if envelope :localpart :matches "to" "*" { if body :contains "${1}" { fileinto "Work"; } }
                """;

        assertThat(List.of(filterEmail(commands, "for ann", "ann"), filterEmail(commands, "for ann", "bob")))
                .containsExactly(List.of("Work"), List.of("INBOX"));
        assertThat(List.of(filterEmail(commands, "for ann", "ann"), filterEmail(commands, "for ann", "bob")))
                .containsExactly(List.of("Work"), List.of("INBOX"));
        assertThat(bodyReadCount).isEqualTo(2);
    }

    private List<String> filterEmail(String commands, String body, String localPart) {
        SieveScript script = FilterEvaluator.compile(
                "require [\"body\", \"envelope\", \"fileinto\", \"regex\", \"variables\"];" + commands);
        ByteBuffer email = ByteBuffer.wrap((HEADER + body).getBytes(UTF_8));
        EmailSource slowSource = () -> {
            bodyReadCount++;
            long endNanos = System.nanoTime() + Duration.ofMillis(60).toNanos();
            while (System.nanoTime() - endNanos < 0) {
                LockSupport.parkNanos(endNanos - System.nanoTime());
            }
            return email;
        };
        return cache
                .runFilter(
                        ByteString.copyFromUtf8(body),
                        results -> script.evaluate(new SieveInput(
                                "",
                                localPart + "@example.org",
                                email.remaining(),
                                email,
                                slowSource,
                                _ -> true,
                                DuplicateTracker.EMPTY,
                                results)))
                .stream()
                .map(SieveTarget::folder)
                .toList();
    }
}
