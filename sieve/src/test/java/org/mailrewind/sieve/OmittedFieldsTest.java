package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.model.FeatureLevel;

class OmittedFieldsTest {
    @Test
    void omittedFieldsCountTowardsTheLimits() throws SieveSyntaxException {
        UserScript script = UserScript.compile(
                "require \"index\"; if allof (header :contains \"a\" \"1\", header :index 2 \"b\" \"3\") { discard; }");
        String tested = "a: 1\r\nb: 2\r\nb: 3\r\n";
        String omitted = "c: " + "x".repeat(500) + "\r\n\r\n";

        assertThat(script.findHeaderNames()).containsExactly("a", "b");
        assertThat(measureRun(script, tested, omitted.length())).isEqualTo(measureRun(script, tested + omitted, 0));
    }

    private static List<Object> measureRun(UserScript script, String header, int omittedBytes) {
        ByteBuffer bytes = ByteBuffer.wrap(header.getBytes(UTF_8));
        AtomicLong memoryBytes = new AtomicLong();
        AtomicLong stepCount = new AtomicLong();
        ScriptResult result = script.evaluate(
                new SieveInput("", "", 1000, bytes, () -> bytes, _ -> true),
                new UserScript.Context(0, DecodingVersion.LATEST, FeatureLevel.LATEST, "", _ -> null, omittedBytes),
                memoryBytes::addAndGet,
                stepCount::addAndGet);
        return List.of(result, memoryBytes.get(), stepCount.get());
    }
}
