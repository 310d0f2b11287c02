package org.mailrewind.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class ProgressBarTest {
    @Test
    void estimatesTheRemainingTimeOnlyAfterTheFirstItem() {
        StringWriter output = new StringWriter();
        try (ProgressBar progress = new ProgressBar(new PrintWriter(output))) {
            progress.updateCount("importing", 0, 10);
            assertThat(output.toString()).contains("0/10").doesNotContain("left");
            progress.updateCount("exporting", 10, 10);
            assertThat(output.toString()).contains("0.0 s left");
        }
    }
}
