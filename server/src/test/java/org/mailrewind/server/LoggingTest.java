package org.mailrewind.server;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LoggingTest {
    private static final String CLIENT_TEXT = "x\"\r\nERROR forged\033[2J";

    private final LoggingEvent event = new LoggingEvent(
            "caller",
            new LoggerContext().getLogger("a.B"),
            Level.WARN,
            "Folder {}",
            new IOException(CLIENT_TEXT),
            new Object[] {CLIENT_TEXT});

    @Test
    void aJsonEventIsOneLine() throws IOException {
        String line = Logging.formatJson(event, "storage1");
        JsonNode parsed = new ObjectMapper().readTree(line);
        assertThat(line).hasLineCount(1);
        assertThat(parsed.get("message").asText()).isEqualTo("Folder " + CLIENT_TEXT);
        assertThat(parsed.get("node").asText()).isEqualTo("storage1");
    }

    @Test
    void clientTextCannotStartATextLine() {
        String text = Logging.formatText(event);
        assertThat(text).doesNotContain("\r", "\033");
        assertThat(text.lines().skip(1)).isNotEmpty().allMatch(line -> line.startsWith("    "));
    }
}
