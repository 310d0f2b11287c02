package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.DeliveryIdentity;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.store.DuplicateRecord;
import org.mailrewind.store.MailboxWriter;

/**
 * Decides whether one delivery repeats an earlier one, from one {@link DuplicateRecord} per recipient tag. At the first
 * feature level there is one record per fingerprint, which matches until it is reclaimed.
 */
final class DuplicateDetector {
    /** At the first feature level, an anonymous delivery waits this long for an identical one to complete. */
    static final long OPEN_TRANSACTION_TIMEOUT_MS = 4_000;

    private static final long COMPLETED_WINDOW_MS = Duration.ofHours(1).toMillis();

    private record Match(ByteString key, DuplicateRecord record) {}

    private final MailboxWriter mailbox;
    private final long timeMs;
    private final boolean firstLevel;
    private final ByteString exactFingerprint;
    private final List<ByteString> keys = new ArrayList<>(1);
    private final List<Match> matches = new ArrayList<>(1);

    /** An empty {@code exactFingerprint} and {@code identity} describe a delivery that never is or has a repeat. */
    DuplicateDetector(VerbLog log, ByteString exactFingerprint, DeliveryIdentity identity) {
        mailbox = log.mailbox();
        timeMs = log.shard().getTimeMs();
        firstLevel = log.shard().getFeatureLevel() == FeatureLevel.RELEASE_0_1;
        this.exactFingerprint = exactFingerprint;
        ByteString fingerprint = firstLevel || identity.getStableFingerprint().isEmpty()
                ? exactFingerprint
                : identity.getStableFingerprint();
        if (fingerprint.isEmpty()) {
            return;
        }
        for (String tag : firstLevel || identity.getTagsCount() == 0 ? List.of("") : identity.getTagsList()) {
            ByteString key = tag.isEmpty() ? fingerprint : computeTagKey(fingerprint, tag);
            keys.add(key);
            Match match = findMatch(key, fingerprint);
            if (match != null) {
                matches.add(match);
            }
        }
    }

    /** Returns the email that an earlier transaction stored, unless this delivery names a further tag. */
    @Nullable
    EmailId findRepeatedEmail() {
        return matches.isEmpty() || matches.size() < keys.size()
                ? null
                : matches.getFirst().record().emailId();
    }

    boolean mustWaitForCompletion() {
        // The difference is negative after a correction of the shard's time.
        return firstLevel
                && !matches.isEmpty()
                && Math.abs(timeMs - matches.getFirst().record().timeMs()) < OPEN_TRANSACTION_TIMEOUT_MS;
    }

    void recordDelivery(EmailId emailId) {
        if (firstLevel || findRepeatedEmail() == null) {
            keys.forEach(key -> mailbox.putDuplicate(key, new DuplicateRecord(timeMs, emailId, !firstLevel, 0)));
        }
    }

    /**
     * Makes the next delivery of the same bytes a new email. Returns false if another transaction has done so for
     * {@code emailId} already: that one's 250 stands for the email, and the caller's needs its own.
     */
    boolean claimAnonymousEmail(long emailId) {
        List<Match> claimed = listMatches(emailId);
        claimed.forEach(match -> mailbox.deleteDuplicate(match.key()));
        return firstLevel || !claimed.isEmpty();
    }

    /** Ends the records of {@code emailId} an hour after their first completion. */
    void recordCompletion(long emailId) {
        for (Match match : listMatches(emailId)) {
            DuplicateRecord record = match.record();
            if (record.completionTimeMs() == 0) {
                mailbox.deleteDuplicate(match.key());
                DuplicateRecord completed = new DuplicateRecord(record.timeMs(), record.emailId(), true, timeMs);
                (record.tagSpecific() ? List.of(match.key()) : keys)
                        .forEach(key -> mailbox.putDuplicate(key, completed));
            }
        }
    }

    private List<Match> listMatches(long emailId) {
        return matches.stream()
                .filter(match -> match.record().emailId().value() == emailId)
                .distinct()
                .toList();
    }

    private @Nullable Match findMatch(ByteString key, ByteString stableFingerprint) {
        DuplicateRecord record = findUnexpiredRecord(key);
        if (record != null) {
            return new Match(key, record);
        }
        for (ByteString formatOneKey : List.of(exactFingerprint, stableFingerprint)) {
            record = formatOneKey.equals(key) ? null : findUnexpiredRecord(formatOneKey);
            if (record != null && !record.tagSpecific()) {
                return new Match(formatOneKey, record);
            }
        }
        return null;
    }

    private @Nullable DuplicateRecord findUnexpiredRecord(ByteString key) {
        DuplicateRecord record = mailbox.findDuplicate(key);
        if (record == null || firstLevel) {
            return record;
        }
        boolean expired = timeMs - record.timeMs() >= mailbox.getShard().getDuplicateWindowMs()
                || (record.completionTimeMs() != 0 && timeMs - record.completionTimeMs() >= COMPLETED_WINDOW_MS);
        return expired ? null : record;
    }

    private static ByteString computeTagKey(ByteString fingerprint, String tag) {
        return ByteString.copyFrom(DigestUtils.sha256(
                fingerprint.concat(ByteString.copyFromUtf8(tag)).toByteArray()));
    }
}
