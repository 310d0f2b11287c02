package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.formatCount;
import static org.mailrewind.cli.output.Text.formatSection;
import static org.mailrewind.cli.output.Text.formatValue;

import com.fasterxml.jackson.databind.JsonNode;

/** The text forms of what a restore would add. */
final class DeletedMailText {
    private DeletedMailText() {}

    static String formatListing(JsonNode listing) {
        return formatSummary(listing)
                + formatSection(
                        "Messages",
                        listing.path("messages"),
                        "time",
                        "client_address",
                        "operation_id",
                        "folder",
                        "from",
                        "subject")
                + (listing.path("truncated").asBoolean()
                        ? "More messages match. Narrow the search or raise --limit."
                        : "");
    }

    static String formatDryRun(JsonNode listing) {
        return formatSummary(listing) + "Nothing was changed.";
    }

    private static String formatSummary(JsonNode listing) {
        long existingCount = listing.path("existing_count").asLong();
        return (listing.path("folders").isEmpty()
                        ? "The retained history has no matching removal to restore."
                        : "A restore would add "
                                + formatCount(listing.path("message_count").asLong(), "message") + ".")
                + (existingCount == 0
                        ? ""
                        : " The mailbox still has " + formatCount(existingCount, "removed email")
                                + ", for example after a move.")
                + (listing.hasNonNull("quota_error")
                        ? "\nIt would be refused: " + formatValue(listing.path("quota_error"))
                        : "")
                + "\n"
                + formatSection(
                        "Folders",
                        listing.path("folders"),
                        "name",
                        "deleted",
                        "message_count",
                        "size_bytes",
                        "time",
                        "client_address");
    }
}
