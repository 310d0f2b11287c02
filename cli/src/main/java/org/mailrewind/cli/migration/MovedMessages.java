package org.mailrewind.cli.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.mailrewind.cli.migration.SourceFolder.Message;
import org.mailrewind.cli.migration.SourceFolder.Origin;
import org.mailrewind.cli.output.Text;

/** A repeated export keeps the old file of a moved message. Only its other folders show that such a file is superseded. */
final class MovedMessages {
    private MovedMessages() {}

    static boolean hasStaleFile(SourceFolder folder) {
        return folder.messages().stream().anyMatch(MovedMessages::isStale);
    }

    /** Returns {@code folder} without the stale files that an import of {@code allFolders} would omit. */
    static SourceFolder omitSupersededFiles(SourceFolder folder, List<SourceFolder> allFolders) {
        Set<String> supersededLocations = MessageMatcher.findSupersededInSource(allFolders).stream()
                .filter(MovedMessages::isStale)
                .map(Message::location)
                .collect(Collectors.toSet());
        List<Message> messages = folder.messages().stream()
                .filter(message -> !supersededLocations.contains(message.location()))
                .toList();
        int omittedCount = folder.messages().size() - messages.size();
        List<String> warnings = new ArrayList<>(folder.warnings());
        if (omittedCount > 0) {
            warnings.add("omitted " + Text.formatCount(omittedCount, "file")
                    + " of moved mail; import the whole backup to restore that mail to its last folder");
        }
        return folder.withMessages(messages, warnings);
    }

    private static boolean isStale(Message message) {
        return message.origin() == Origin.STALE_EXPORT;
    }
}
