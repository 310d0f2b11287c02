package org.mailrewind.imap.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.MessageInfo;

/**
 * What a front-end has learned by parsing emails, so that a repeated BODYSTRUCTURE or a part fetch does not transfer the
 * whole email (journal/design/structure-cache.md). It holds only what cannot change, and an entry is used only for a
 * message that the shard has just returned. Thread-safe.
 */
public final class StructureCache {
    private static final int HEAP_DIVISOR = 16;
    private static final int ENTRY_OVERHEAD_BYTES = 256;
    private static final int PART_BYTES = 48;

    /** Bounds how long the file names of removed mail stay in the heap. */
    private static final Duration EXPIRY_INTERVAL = Duration.ofHours(1);

    /** A folder's UID, which is known before the shard is asked. A recovery or a new mailbox changes the epoch. */
    public record Key(String address, long loginEpoch, long folderId, long uid) {}

    /** The forms in which a structure is written. */
    public record Syntax(boolean extended, boolean imap4rev2) {}

    /** A BODY or BODYSTRUCTURE value. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    public record Text(Syntax syntax, byte[] bytes) {}

    /** What is known of one email. */
    public record Entry(
            long emailId,
            int emailIdSalt,
            @Nullable Text text,
            @Nullable PartLayout layout) {
        public byte @Nullable [] findText(Syntax syntax) {
            return text != null && text.syntax().equals(syntax) ? text.bytes() : null;
        }

        private int estimateBytes() {
            return ENTRY_OVERHEAD_BYTES
                    + (text == null ? 0 : text.bytes().length)
                    + (layout == null ? 0 : PART_BYTES * layout.countParts());
        }
    }

    private final Cache<Key, Entry> entries = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR)
            .weigher((Key _, Entry entry) -> entry.estimateBytes())
            .expireAfterAccess(EXPIRY_INTERVAL)
            .scheduler(Scheduler.systemScheduler())
            .build();

    /** Returns the entry that {@link #findEntry} will probably return. It serves only to plan a fetch. */
    public @Nullable Entry peekEntry(Key key) {
        return entries.policy().getIfPresentQuietly(key);
    }

    /** Returns the entry of {@code message}'s email, which is empty unless it has been stored under {@code key}. */
    public Entry findEntry(Key key, MessageInfo message) {
        Entry entry = entries.getIfPresent(key);
        return entry != null
                        && entry.emailId() == message.getEmailId()
                        && entry.emailIdSalt() == message.getEmailIdSalt()
                ? entry
                : new Entry(message.getEmailId(), message.getEmailIdSalt(), null, null);
    }

    public void putEntry(Key key, Entry entry) {
        entries.put(key, entry);
    }
}
