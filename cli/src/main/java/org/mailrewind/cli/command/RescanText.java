package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.formatCount;
import static org.mailrewind.cli.output.Text.formatSeconds;
import static org.mailrewind.cli.output.Text.formatValue;

import com.fasterxml.jackson.databind.JsonNode;
import org.mailrewind.cli.output.ProgressBar;

/** The text forms of the {@code rescan} object of an undo's status and report. */
final class RescanText {
    private RescanText() {}

    /** Returns a paragraph, or the empty string for an undo without a rescan. */
    static String formatSummary(JsonNode rescan) {
        if (!rescan.isObject()) {
            return "";
        }
        if (rescan.path("state").asText().equals("counting")) {
            return "\nRescan: counting the selected deliveries.\n";
        }
        String text = "\nRescan: " + formatProgress(rescan) + ".\n";
        if (rescan.path("rescored").asLong() > 0) {
            text += "Rescored from recorded symbols: "
                    + formatCount(rescan.path("rescored").asLong()) + ".\n";
        }
        if (rescan.path("reused").asBoolean()) {
            text +=
                    "Release 0.4.0 has kept the scans of an earlier revision. Any `undo repair` with a rescan now scans anew.\n";
        }
        long unknownCount = rescan.path("unknown_client").asLong();
        if (unknownCount > 0) {
            text += "Not rescanned because the first scan's input is unknown: " + formatCount(unknownCount) + ".\n"
                    + "After the replay, `undo report --unchanged --reason not-rescanned` lists them.\n";
        }
        if (isPaused(rescan)) {
            text += "The rescan is paused: " + formatValue(rescan.path("error"))
                    + ". It continues by itself once the scanner answers.\n";
        } else if (rescan.hasNonNull("error")) {
            text += "A sample scan failed, and the replay will wait for the scanner: "
                    + formatValue(rescan.path("error")) + ".\n";
        }
        return text;
    }

    static boolean isPaused(JsonNode rescan) {
        return rescan.path("state").asText().equals("paused");
    }

    /** Shows the rescan and returns true, unless there is none or it is done. */
    static boolean showProgress(ProgressBar progress, JsonNode rescan) {
        double fraction = rescan.path("scans_done").asDouble()
                / Math.max(1, rescan.path("scans_total").asLong());
        switch (rescan.path("state").asText()) {
            case "counting" -> progress.update("selecting", 0, "deliveries to rescan");
            case "paused" -> progress.update("rescan paused", fraction, formatValue(rescan.path("error")));
            case "estimated", "scanning" ->
                progress.update(
                        rescan.hasNonNull("seconds_left") ? "rescanning" : "estimating",
                        fraction,
                        formatProgress(rescan));
            default -> {
                return false;
            }
        }
        return true;
    }

    private static String formatProgress(JsonNode rescan) {
        return formatCount(rescan.path("selected").asLong(), "email") + " selected, "
                + formatCount(rescan.path("scans_done").asLong()) + " of "
                + formatCount(rescan.path("scans_total").asLong(), "scan") + " done"
                + (rescan.hasNonNull("seconds_left")
                                && !rescan.path("state").asText().equals("done")
                        ? ", expected to take "
                                + formatSeconds(rescan.path("seconds_left").asDouble()) + " more"
                        : "");
    }
}
