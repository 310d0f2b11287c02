package org.mailrewind.systemtests.reference;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.systemtests.reference.Entry.Named;

/** The return folders that the live mailbox keeps after a cutover, by email. */
public final class PendingReturns {
    private static final Set<String> EXEMPT_FOLDERS =
            Set.of("INBOX", "Junk", "Trash", "Sent", "Drafts", "Archive", "Bin");

    /**
     * One email's return folder.
     *
     * @param listedKey the message that the Cutover lists, or null after a forwarded verb
     * @param folder null while the repairs in force give that message no return folder
     */
    public record Return(
            long undo,
            @Nullable MessageKey listedKey,
            @Nullable String folder) {}

    private final Map<Long, Return> returnsByEmail = new HashMap<>();

    void applyCutover(long undo, Timeline repaired) {
        returnsByEmail.replaceAll((_, kept) -> repaired.listedReturnFolders.containsKey(kept.listedKey())
                ? new Return(kept.undo(), kept.listedKey(), repaired.listedReturnFolders.get(kept.listedKey()))
                : kept);
        new TreeMap<>(repaired.returnFolders)
                .reversed()
                .forEach((key, folder) ->
                        returnsByEmail.put(repaired.messages.get(key).emailId(), new Return(undo, key, folder)));
    }

    void recordForwardedTransfer(Timeline live, Named message, String destination, long undo) {
        String folder = live.messages.get(message.key()).folder();
        if (!EXEMPT_FOLDERS.contains(destination)
                && !message.observedFolder().equals("INBOX")
                && !List.of(message.observedFolder(), destination, "Junk", "Trash")
                        .contains(folder)
                && live.isUnread(message.key())) {
            returnsByEmail.put(message.emailId(), new Return(undo, null, folder));
        }
    }

    void removeEmail(long emailId) {
        returnsByEmail.remove(emailId);
    }

    /** Returns those of {@code removed} that go to their return folders instead. */
    Map<MessageKey, Return> findReturning(Timeline live, List<Named> removed) {
        Map<MessageKey, Placement> remaining = new HashMap<>(live.messages);
        Map<MessageKey, Return> returning = new TreeMap<>();
        for (Named message : removed) {
            String folder = remaining.remove(message.key()).folder();
            Return kept = returnsByEmail.get(message.emailId());
            if (kept != null
                    && kept.folder() != null
                    && !kept.folder().equals(folder)
                    && !EXEMPT_FOLDERS.contains(folder)
                    && remaining.values().stream().noneMatch(other -> other.emailId() == message.emailId())) {
                returning.put(message.key(), kept);
            }
        }
        return returning;
    }
}
