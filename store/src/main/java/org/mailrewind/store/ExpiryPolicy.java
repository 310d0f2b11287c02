package org.mailrewind.store;

import java.time.Duration;
import java.util.Map;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Family;

/**
 * Decides which rows nothing needs any more. What a rewind needs expires by its mailbox's horizon, which pins hold back; the
 * rest expires by the retention clock. An instance is valid until a horizon moves.
 */
public final class ExpiryPolicy {
    private static final long UPLOAD_TIMEOUT_MS = Duration.ofHours(1).toMillis();
    private static final long MIN_UPLOAD_TIMEOUT_MS = Duration.ofMinutes(1).toMillis();

    private final ShardReader shard;
    private final long windowMs;
    private final Map<MailboxId, Horizon> mailboxHorizons;
    private final long oldestHorizonMs;

    /** @param windowMs the configured retention window */
    ExpiryPolicy(ShardReader shard, long windowMs) {
        this.shard = shard;
        this.windowMs = windowMs;
        mailboxHorizons = MailboxHorizons.listAll(shard);
        oldestHorizonMs =
                mailboxHorizons.values().stream().mapToLong(Horizon::timeMs).reduce(shard.getHorizonMs(), Math::min);
    }

    Horizon getHorizon(MailboxId id) {
        return mailboxHorizons.getOrDefault(id, shard.getHorizon());
    }

    /** Returns whether the mailbox is deleted at every point that an undo can rewind to. */
    boolean isMailboxExpired(MailboxId id, MailboxHead head) {
        return head.deleted && head.deletionPosition <= getHorizon(id).position() && isSettled(head);
    }

    /** While there is an overlay, a base row does not tell the whole truth. */
    public static boolean isSettled(MailboxHead head) {
        return head.stageState == MailboxHead.STAGE_NONE;
    }

    boolean isShardRowExpired(byte[] key) {
        long timeMs = new Decoder(key, 1).readOrdered();
        return switch (key[0]) {
            case Keys.TIME -> timeMs < oldestHorizonMs;
            case Keys.DELIVERY_COUNT, Keys.ACTIVITY -> timeMs + ShardReader.DELIVERY_BUCKET_MS <= shard.getHorizonMs();
            case Keys.SHARED_UPLOAD -> {
                byte[] value = shard.rows.get(Family.META, key);
                yield value != null && isUploadExpired(value);
            }
            default -> false;
        };
    }

    private boolean isUploadExpired(byte[] value) {
        // An unused upload can be a copy of an email that its user deletes, so it must not outlast the window.
        long timeoutMs = shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)
                ? Math.clamp(windowMs, MIN_UPLOAD_TIMEOUT_MS, UPLOAD_TIMEOUT_MS)
                : UPLOAD_TIMEOUT_MS;
        return !UploadTable.Upload.decode(value).isPublished() && isOlderThan(value, timeoutMs);
    }

    boolean isMailboxRowExpired(MailboxHead head, Family family, byte[] key, byte[] value) {
        MailboxId id = new MailboxId(new Decoder(key).readFixed());
        if (isMailboxExpired(id, head)) {
            return true;
        }
        Horizon mailboxHorizon = getHorizon(id);
        long horizon = mailboxHorizon.position();
        if (family == Family.HISTORY) {
            return Keys.readPosition(key) <= horizon;
        }
        return isSettled(head)
                && switch (key[Long.BYTES]) {
                    case Keys.EMAIL -> {
                        StoredEmail.Usage usage = StoredEmail.decode(value).usage();
                        yield usage.messageCount() == 0
                                && usage.releasePosition() <= horizon
                                && (head.scriptPosition == 0 || !OutboxTable.hasQueuedEntry(shard.rows, key));
                    }
                    case Keys.UID_REDIRECT, Keys.LOCAL_DELETION, Keys.FORWARDED_COPY ->
                        isRedirectExpired(value, mailboxHorizon)
                                && (!shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                                        || isOlderThan(value, UidRedirect.MIN_LIFETIME_MS));
                    case Keys.FORMER_NAME, Keys.FOLDER_HOLDER -> isRedirectExpired(value, mailboxHorizon);
                    case Keys.FOLLOW_UP -> isFollowUpExpired(key, value);
                    // Imports have duplicate records too, and need them however short the window is.
                    case Keys.DUPLICATE, Keys.DISCARD_MARK, Keys.RECENT_DELIVERY ->
                        isOlderThan(value, Math.max(shard.getDuplicateWindowMs(), DuplicateRecord.DEFAULT_WINDOW_MS));
                    case Keys.UPLOAD -> isUploadExpired(value);
                    case Keys.OUTBOX_ENTRY -> OutboxTable.isExpired(value, shard, mailboxHorizon);
                    case Keys.VACATION_REPLY -> isOlderThan(value, 0);
                    case Keys.SCRIPT_SOURCE, Keys.SCRIPT_SET -> ScriptTable.isExpired(value, horizon);
                    case Keys.TRACKED_ID ->
                        new Decoder(value).readVarint() + TrackedIdTable.LIFETIME_MS < mailboxHorizon.timeMs();
                    case Keys.RETURN_FOLDER -> isPendingReturnExpired(key, value);
                    case Keys.QUOTA_RESERVATIONS -> isOlderThan(value, QuotaReservations.TIMEOUT_MS);
                    case Keys.LAYOUT -> Keys.decode(key).readOrdered() <= horizon;
                    // The horizon crosses an undo only whole, so the Cutover has expired too.
                    case Keys.STAGED_RECORD ->
                        new Decoder(value).readVarint() < horizon && !CopyRecords.isRetained(shard.rows, key, horizon);
                    default -> false;
                };
    }

    /**
     * A redirect has the time at which its stage began, which can be long before its cutover. The horizon crosses an undo
     * only whole, so it passes that time only when it has passed the cutover too.
     */
    private boolean isRedirectExpired(byte[] value, Horizon horizon) {
        return isOlderThan(value, windowMs)
                && (!shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)
                        || new Decoder(value).readVarint() < horizon.timeMs());
    }

    /** The next notice replaces the last and repeats its records, so an undo's rows expire together, after its redirects. */
    private boolean isFollowUpExpired(byte[] key, byte[] value) {
        if (!shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
            return isOlderThan(value, windowMs);
        }
        MailboxId mailbox = new MailboxId(new Decoder(key).readFixed());
        byte[] status = shard.rows.get(
                Family.STATE, Keys.of(mailbox, Keys.FOLLOW_UP, Keys.decode(key).readOrdered()));
        return status == null || isRedirectExpired(status, getHorizon(mailbox));
    }

    /** From feature level 4, the command that reclaims such a row first turns it into a guard. Until then it lasts as long as its email. */
    private boolean isPendingReturnExpired(byte[] key, byte[] value) {
        MailboxId mailbox = new MailboxId(new Decoder(key).readFixed());
        return shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)
                || shard.rows.get(Family.STATE, Keys.of(mailbox, Keys.EMAIL, new Decoder(value).readVarint())) == null;
    }

    private boolean isOlderThan(byte[] value, long ageMs) {
        return new Decoder(value).readVarint() + ageMs < shard.getRetentionClockMs();
    }
}
