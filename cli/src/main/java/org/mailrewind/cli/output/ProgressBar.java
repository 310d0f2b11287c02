package org.mailrewind.cli.output;

import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;

/** Progress on standard error: one redrawn line on a terminal, otherwise a line every two seconds. Thread-safe. */
public final class ProgressBar implements AutoCloseable {
    private static final int WIDTH_CHARS = 20;
    private static final String ERASE_LINE = "\r\033[K";

    private final PrintWriter errorOutput;
    private final boolean terminal = isTerminal();
    private final long intervalNanos = Duration.ofMillis(terminal ? 100 : 2000).toNanos();
    private final long startNanos = System.nanoTime();
    private long lastDrawNanos = startNanos;
    private String lastLabel = "";

    public ProgressBar(PrintWriter errorOutput) {
        this.errorOutput = errorOutput;
    }

    @SuppressWarnings("SystemConsoleNull") // Null without a terminal since JDK 25.
    private static boolean isTerminal() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }

    /** Shows {@code doneCount} of {@code totalCount} items, with the mean rate and the time left at that rate. */
    public void updateCount(String label, long doneCount, long totalCount) {
        String detail = Text.formatCount(doneCount) + "/" + Text.formatCount(totalCount);
        if (doneCount > 0) {
            double rate = doneCount * 1e9 / Math.max(1, System.nanoTime() - startNanos);
            detail += ", " + Text.formatCount(Math.round(rate)) + "/s, "
                    + Text.formatSeconds(Math.max(0, totalCount - doneCount) / rate) + " left";
        }
        update(label, (double) doneCount / Math.max(1, totalCount), detail);
    }

    /** Shows a phase. A new label is drawn at once. */
    public synchronized void update(String label, double fraction, String detail) {
        long now = System.nanoTime();
        if (now - lastDrawNanos < intervalNanos && label.equals(lastLabel)) {
            return;
        }
        lastDrawNanos = now;
        lastLabel = label;
        int percent = Math.clamp((long) (fraction * 100), 0, 100);
        int filledChars = percent * WIDTH_CHARS / 100;
        String line = String.format(
                Locale.ROOT,
                "%s [%s%s] %3d%% %s",
                label,
                "#".repeat(filledChars),
                ".".repeat(WIDTH_CHARS - filledChars),
                percent,
                detail);
        // Automatic wrapping is off while drawing, because a wrapped line cannot be redrawn.
        errorOutput.print(terminal ? ERASE_LINE + "\033[?7l" + line + "\033[?7h" : line + "\n");
        errorOutput.flush();
    }

    @Override
    public void close() {
        eraseLine();
    }

    /** Makes room for other output on a terminal, until the next update. */
    public synchronized void eraseLine() {
        if (terminal) {
            lastLabel = "";
            errorOutput.print(ERASE_LINE);
            errorOutput.flush();
        }
    }
}
