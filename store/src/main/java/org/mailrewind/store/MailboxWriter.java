package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DisposalFolders;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Guard;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MailboxState;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RecordingState;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.legacy.LegacyVerbs;
import org.mailrewind.model.proto.AdoptGuards;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.LiveVerbs;
import org.mailrewind.store.StoredEmail.Usage;
import org.mailrewind.store.body.PackedBody;
import org.mailrewind.store.kv.AdjacentRows;

/**
 * Changes one mailbox during one command. The model decides what a verb does to messages and folders; this class adds
 * what no undo rewinds: UIDs, MODSEQs, shown levels, forwarding and the history.
 */
public final class MailboxWriter extends StoredMailbox {
    /** For this long after a loss of data, an import may be the restore of a mailbox that was lost as a whole. */
    private static final Duration RESTORE_PERIOD = Duration.ofDays(30);

    private final ShardWriter shard;
    /** Holds null for a message that this command removed. */
    private final Map<MessageId, @Nullable StoredMessage> cachedMessages = new HashMap<>();

    private final Map<Long, FolderChange> verbChanges = new LinkedHashMap<>();
    /** The {@link StoredGuard#undo} of each guarded message that this command's verbs have read. */
    private final Map<EmailId, Long> guardUndosByEmail = new HashMap<>();

    private final Placer placer;
    private @Nullable Overlay overlay;
    private @Nullable ReleasedStage releasedStage;
    private @Nullable CopyStage copyStage;
    private boolean hasCutoverStage;
    private Set<MessageId> forwardedIds = Set.of();
    /** The families of the verb's unguarded, forwarded messages, once the rules have asked for one. */
    private @Nullable Map<EmailId, List<StoredMessage>> forwardedFamilies;

    private long position;
    /** The undo whose Cutover is being applied, or zero. Only release 0.1.0 logs one as a verb, so it is also its number. */
    private long cutoverUndo;

    private MailboxDiff cutoverDiff = MailboxDiff.getDefaultInstance();
    /** The stage that this command publishes, or zero. */
    private long publishedStageId;
    /** The message that is being appended may take a reserved UID. */
    private boolean keepsImportedUid;

    MailboxWriter(ShardWriter shard, MailboxId id, MailboxHead head) {
        super(shard, shard.rows, id, head);
        this.shard = shard;
        this.placer = new Placer();
    }

    /** Returns the id that an email created by the next verb has. */
    public EmailId getNextEmailId() {
        return new EmailId(shard.getPosition() + 1);
    }

    /** Stores the email that the next verb files: {@code header} and {@code body}, or else the complete upload that it names. */
    public void createEmail(
            EmailId emailId, StoredEmail email, ByteString header, OptionalLong headerDigest, PackedBody body) {
        boolean discarded = emailId.value() <= shard.getPosition() && isDiscarded(emailId);
        if (discarded) {
            rows.delete(STATE, Keys.of(id, Keys.DISCARD_MARK, emailId.value()));
        }
        emails.create(
                emailId,
                email.withUsage(new Usage(0, 0, shard.getPosition() + 1, discarded)),
                header,
                headerDigest,
                body);
        shard.counters.retainedBytes += email.sizeBytes();
    }

    /** Keeps an email for as long as the next verb is retained. */
    public void retainEmail(EmailId emailId) {
        long nextPosition = shard.getPosition() + 1;
        updateUsage(
                emailId,
                usage -> new Usage(usage.messageCount(), usage.messageIdXor(), nextPosition, usage.discarded()));
    }

    public void putUploadChunk(long uploadId, int index, PackedBody chunk) {
        emails.getUploads(false).putChunk(uploadId, index, chunk, shard.getTimeMs());
    }

    public void putDuplicate(ByteString fingerprint, DuplicateRecord record) {
        rows.put(STATE, getDuplicateKey(fingerprint), record.encode());
    }

    public void deleteDuplicate(ByteString fingerprint) {
        rows.delete(STATE, getDuplicateKey(fingerprint));
    }

    /** Describes a message for a verb, and spares that verb from reading it again. */
    public NamedMessage nameMessage(StoredMessage message) {
        cachedMessages.put(message.id(), message);
        return toMessage(message).toNamedMessage(message.shown() == ShownLevel.SHOWN_LEVEL_BODY);
    }

    /** Returns the present row of {@code message}, which an earlier verb of this command may have changed. */
    public StoredMessage refreshMessage(StoredMessage message) {
        return Objects.requireNonNullElse(cachedMessages.get(message.id()), message);
    }

    public @Nullable StoredMessage findMessage(MessageId messageId) {
        if (cachedMessages.containsKey(messageId)) {
            return cachedMessages.get(messageId);
        }
        // A message that this command's verb created is in the cache.
        StoredMessage message = messageId.getPosition() == position ? null : messages.find(messageId);
        cachedMessages.put(messageId, message);
        return message;
    }

    /**
     * Applies a verb at the shard's next position and appends it to the history.
     *
     * @param record has the verb and its origin
     * @param forwardedIds the messages that the verb names through a retired UID
     */
    public HistoryRecord applyVerb(HistoryRecord.Builder record, Set<MessageId> forwardedIds) {
        this.forwardedIds = forwardedIds;
        forwardedFamilies = null;
        position = shard.allocatePosition(id, head.version);
        prefetchEmails(record.getVerb());
        try {
            return finishVerb(record);
        } finally {
            emails.discardPrefetchedEmails();
        }
    }

    /** Logs an AdoptGuards verb that stores each message of {@code messagesByUndo}, with that undo in its guard. */
    public void adoptGuards(Map<Long, List<Message>> messagesByUndo) {
        position = shard.allocatePosition(id, head.version);
        HistoryRecord.Builder record = HistoryRecord.newBuilder()
                .setPosition(position)
                .setTimeMs(shard.getTimeMs())
                .setLastUndo(getLastCutover())
                .setVerb(Verb.newBuilder().setAdoptGuards(AdoptGuards.getDefaultInstance()));
        RecordingState state = new RecordingState(new State(), record);
        messagesByUndo.forEach((undo, adopted) -> adopted.forEach(message -> {
            // The read gives the record its before-image.
            state.getMessage(message.id());
            guardUndosByEmail.put(message.emailId(), undo);
            state.putMessage(message);
        }));
        state.addImages();
        appendRecord(record.build());
    }

    /** A verb that creates or removes messages changes the usage of each one's email. */
    private void prefetchEmails(Verb verb) {
        if (verb.getMessagesCount() >= AdjacentRows.MIN_SCANNED_KEY_COUNT
                && (verb.hasCopy() || verb.hasExpunge() || verb.hasPurge() || verb.hasDeleteFolder())) {
            emails.prefetchEmails(verb.getMessagesList().stream()
                    .map(named -> getStoredMessage(named.getMessageId()).emailId())
                    .toList());
        }
    }

    /** Applies a Cutover whose message and discard records are those of the stage, which must be publishable. */
    public void publishStage(Verb cutover) {
        position = shard.allocatePosition(id, head.version);
        publishedStageId = getReleasedStage().publish();
        finishVerb(HistoryRecord.newBuilder().setVerb(cutover));
        getReleasedStage().finishPublishing();
        flush();
    }

    public ReleasedStage getReleasedStage() {
        if (!isAtReleasedLevel()) {
            throw new IllegalStateException("the staging commands of release 0.1.0 need its feature level");
        }
        if (releasedStage == null) {
            releasedStage = new ReleasedStage(shard, this);
        }
        return releasedStage;
    }

    public Overlay getOverlay() {
        if (overlay == null) {
            overlay = new Overlay(shard, this);
        }
        return overlay;
    }

    /** Returns the open stage if it is that of a COPY. It reads no row unless a stage is open. */
    public @Nullable CopyStage findCopyStage() {
        if (!hasOpenStage() || hasCutoverStage) {
            return null;
        }
        if (copyStage == null) {
            CopyProgress progress = CopyProgress.find(this);
            hasCutoverStage = progress == null;
            copyStage = progress == null ? null : new CopyStage(shard, this, progress);
        }
        return copyStage;
    }

    /** Discards the stage if one is open, without reading any row otherwise. */
    public void discardStage() {
        if (hasOpenStage()) {
            getOverlay().discard();
        }
    }

    /** Returns whether live writes must keep the overlay up to date, as in release 0.1.0. */
    private boolean hasReleasedStage() {
        return hasOpenStage() && isAtReleasedLevel();
    }

    private boolean isAtReleasedLevel() {
        return !shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2);
    }

    private void discardReleasedStage() {
        if (hasReleasedStage()) {
            discardStage();
        }
    }

    private HistoryRecord finishVerb(HistoryRecord.Builder record) {
        Verb verb = record.getVerb();
        cutoverUndo = verb.getCutover().getUndo();
        cutoverDiff = verb.getCutover().getDiff();
        record.setPosition(position).setTimeMs(shard.getTimeMs());
        HistoryRecord completed = getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)
                ? LiveVerbs.apply(new State(), record)
                : LegacyVerbs.apply(new State(), record);
        applyUnrewoundEffects(verb);
        for (MessageImages images : completed.getImagesList()) {
            if (images.getReturned()) {
                // Only a first Fetch is logged, and rule 5 needs one to keep the message if a revert removes its
                // return.
                StoredMessage message = getStoredMessage(images.getMessageId());
                replaceMessage(message, message.withShown(ShownLevel.SHOWN_LEVEL_NONE));
            }
        }
        appendRecord(completed);
        return completed;
    }

    private void appendRecord(HistoryRecord completed) {
        CopyStage stage = findCopyStage();
        if (stage != null) {
            stage.followVerb(completed);
        }
        shard.counters.retainedBytes += history.append(completed, verbChanges.values(), publishedStageId);
        verbChanges.clear();
        head.version = position;
        head.verbCount++;
        flush();
    }

    private void applyUnrewoundEffects(Verb verb) {
        if (verb.hasFetch()) {
            ShownLevel level = verb.getFetch().getLevel();
            for (NamedMessage named : verb.getMessagesList()) {
                StoredMessage message = getStoredMessage(named.getMessageId());
                if (message.shown().getNumber() < level.getNumber()) {
                    replaceMessage(message, message.withShown(level));
                }
            }
        } else if (verb.hasMove()) {
            // RFC 6851: a move within one folder still expunges the old UID.
            for (NamedMessage named : verb.getMessagesList()) {
                StoredMessage message = getStoredMessage(named.getMessageId());
                if (!forwardedIds.contains(message.id())
                        && named.getObservedFolder().equals(verb.getMove().getDestination())) {
                    replaceMessage(message, placer.relocate(message, message.folderId(), 0));
                }
            }
        } else if (verb.hasCutover()) {
            for (ChangeRecord change : verb.getCutover().getDiff().getChangesList()) {
                if (change.getKind() == ChangeKind.CHANGE_KIND_RESTORED && change.hasBefore()) {
                    StoredMessage message = getStoredMessage(change.getMessageId());
                    replaceMessage(message, message.withShown(ShownLevel.SHOWN_LEVEL_NONE));
                }
            }
        }
    }

    /** Records that a write through {@code redirect}, a UID of the folder {@code folderId}, has added \Deleted. */
    public void markRedirectDeleted(long folderId, UidRedirect redirect) {
        messages.putRedirect(folderId, redirect.withState(UidRedirect.State.MARKED_DELETED));
        messages.deleteLocalDeletion(redirect.messageId());
    }

    /** Records that {@code message} has gained \Deleted under its own UID, so that no retired UID expunges it. */
    public void recordLocalDeletion(StoredMessage message) {
        if (message.forwardedSinceCutover() != 0) {
            messages.putLocalDeletion(message.id(), shard.getTimeMs(), getLastCutover());
        }
    }

    /** Marks {@code source} in {@code table}, the live or a staged one, if its Copy lets a forwarded \Deleted complete a move. */
    public void recordCopy(MessageTable table, StoredMessage source, NamedMessage named, String destination) {
        if (named.getForwarded()
                && !DisposalFolders.contains(destination)
                && !named.getObservedFolder().equals(folders.get(source.folderId()).name)) {
            table.putForwardedCopy(source.id(), shard.getTimeMs(), getLastCutover());
        }
    }

    public void setQuotaBytes(long quotaBytes) {
        head.quotaBytes = quotaBytes;
        flush();
    }

    /** Starts a new login epoch, and wakes the idling sessions so that they notice it. */
    public void revokeLogins() {
        head.revokeLogins(shard.getFeatureLevel());
        flush();
        shard.listener.onFolderChanged(id, ChangeListener.ALL_FOLDERS);
    }

    /** Ends \Recent for the UIDs below {@code uid}. */
    public void claimRecent(Folder folder, long uid) {
        long firstRecentUid = Math.min(uid, folder.uidNext);
        if (firstRecentUid > folder.firstRecentUid) {
            folders.setFirstRecentUid(folder, firstRecentUid);
            flush();
        }
    }

    /**
     * Takes over an imported folder's counters: UIDNEXT only rises, and a used folder keeps its UIDVALIDITY.
     *
     * @param uidNext if positive, it ends the import, and the remaining reserved UIDs are skipped
     * @param reservedUidNext applies only if the folder takes {@code uidValidity}
     */
    public void importCounters(Folder folder, long uidValidity, long uidNext, long reservedUidNext) {
        // An earlier folder may have used the same UIDVALIDITY for more UIDs than the source knows of.
        boolean mayReuseUids = shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)
                && (folders.mayHaveHadFolder(folder.name) || folder.hasSkippedUids() || mayHaveLostFolders());
        if (uidValidity != 0 && folder.lastChangePosition == 0 && folder.lastStage == null && !mayReuseUids) {
            if (shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
                folder.reservedUidNext = Math.max(folder.reservedUidNext, reservedUidNext);
                folder.isIdAmbiguous |= head.idSalt == 0 && folder.uidValidity != uidValidity;
            }
            folder.uidValidity = uidValidity;
            if (shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)) {
                // Clients keep the source's MODSEQs with its UIDVALIDITY. The time in microseconds exceeds a counter of
                // changes, even one that began at an earlier import.
                folder.highestModseq =
                        Math.max(folder.highestModseq, TimeUnit.MILLISECONDS.toMicros(shard.getTimeMs()));
            }
            // A value near the 32-bit limit would leave none for later folders.
            head.includeImportedUidValidity(
                    Math.min(uidValidity, 4_000_000_000L), shard.getTimeMs(), shard.getFeatureLevel());
        }
        if (uidNext != 0) {
            folder.uidNext = Math.max(folder.getNextUnreservedUid(), uidNext);
        }
        folders.markDirty(folder);
        flush();
    }

    /** Runs {@code append}, whose message gets {@code uid}, even a reserved one, unless that is below the folder's UIDNEXT. */
    public void appendWithImportedUid(Folder folder, long uid, Runnable append) {
        keepsImportedUid = uid >= folder.uidNext;
        try {
            folder.uidNext = Math.max(folder.uidNext, uid);
            folders.markDirty(folder);
            flush();
            append.run();
        } finally {
            keepsImportedUid = false;
        }
    }

    /** A backup that is restored after a loss lacks the UIDs of the lost mail, also if its mailbox was created anew. */
    private boolean mayHaveLostFolders() {
        return head.renewedUidValidity != 0
                || shard.listGaps().stream()
                        .anyMatch(gap -> gap.renewsUidValidity()
                                && shard.getTimeMs() - gap.timeMs() < RESTORE_PERIOD.toMillis());
    }

    void flush() {
        if (releasedStage != null) {
            releasedStage.flush();
        }
        if (overlay != null) {
            overlay.flush();
        }
        folders.flush();
        shard.putHead(id, head);
    }

    private StoredMessage getStoredMessage(long messageId) {
        StoredMessage message = findMessage(new MessageId(messageId));
        if (message == null) {
            throw new IllegalStateException("mailbox " + id + " has no message " + new MessageId(messageId));
        }
        return message;
    }

    private void putMessage(Message message) {
        StoredMessage before = findMessage(message.id());
        if (before == null) {
            updateUsage(message.emailId(), EmailTable.addMessage(message.id()));
        }
        replaceMessage(before, placer.place(before, message, emails));
    }

    private void replaceMessage(@Nullable StoredMessage before, @Nullable StoredMessage after) {
        MessageId messageId =
                Objects.requireNonNull(after != null ? after : before).id();
        if (hasReleasedStage()) {
            getReleasedStage().restageAround(messageId, () -> messages.replace(before, after));
        } else {
            messages.replace(before, after);
        }
        cachedMessages.put(messageId, after);
        CopyStage stage = findCopyStage();
        if (stage != null) {
            stage.followMessage(before, after);
        }
        if (before != null && after != null && MessageTable.hasSameUid(before, after)) {
            if (!Flags.areEqual(before.flags(), after.flags())) {
                recordChange(after, before, after);
            }
            return;
        }
        if (before != null) {
            recordChange(before, before, null);
        }
        if (after != null) {
            recordChange(after, null, after);
        }
    }

    private void recordChange(StoredMessage location, @Nullable StoredMessage before, @Nullable StoredMessage after) {
        Folder folder = folders.get(location.folderId());
        folders.updateIndexes(folder, location.uid(), before, after);
        getVerbChange(folder).uids().add(location.uid());
    }

    long getVerbModseq(Folder folder) {
        getVerbChange(folder);
        return folder.highestModseq;
    }

    /** The verb's first change of a folder gives the folder its next MODSEQ. */
    private FolderChange getVerbChange(Folder folder) {
        return verbChanges.computeIfAbsent(folder.id, _ -> {
            FolderChange change = new FolderChange(folder.id, folder.lastChangePosition, new LongArrayList(2));
            folder.highestModseq++;
            folder.lastChangePosition = position;
            shard.listener.onFolderChanged(id, folder.id);
            return change;
        });
    }

    private void updateUsage(EmailId emailId, UnaryOperator<Usage> change) {
        long addedBytes = emails.updateUsage(emailId, change);
        shard.counters.retainedBytes += addedBytes;
        CopyStage stage = findCopyStage();
        if (stage != null) {
            stage.rows.followUsage(emailId, change);
        }
        if (hasReleasedStage()) {
            getReleasedStage().mirrorUsage(emailId, change, addedBytes);
        }
    }

    private final class Placer extends MessagePlacer {
        Placer() {
            super(shard);
        }

        @Override
        protected long getFolderId(String name) {
            return folders.get(name).id;
        }

        @Override
        protected long allocateUid(long folderId) {
            Folder folder = folders.get(folderId);
            if (!keepsImportedUid) {
                folder.uidNext = folder.getNextUnreservedUid();
            }
            return folder.uidNext++;
        }

        @Override
        protected long getModseq(long folderId) {
            return getVerbModseq(folders.get(folderId));
        }

        @Override
        protected Arrival getArrival() {
            return shard.getArrival();
        }

        @Override
        protected long getCutoverNumber() {
            return cutoverUndo;
        }

        @Override
        protected long getGuardUndo(EmailId emailId) {
            return guardUndosByEmail.getOrDefault(emailId, head.undos.lastUndo());
        }

        @Override
        protected boolean isForwarded(StoredMessage message) {
            return forwardedIds.contains(message.id());
        }

        @Override
        protected void forwardUid(StoredMessage message, UidRedirect.State state) {
            Folder folder = folders.get(message.folderId());
            folder.hasRedirects = true;
            messages.putRedirect(
                    folder.id,
                    new UidRedirect(
                            message.uid(),
                            shard.getTimeMs(),
                            message.id(),
                            cutoverUndo,
                            cutoverUndo,
                            folder.name,
                            getVerbModseq(folder),
                            state,
                            isLegacy()));
        }
    }

    /** The mailbox as the model sees it. Only {@link #applyVerb} may use it, because every change needs a position. */
    private final class State implements MailboxState {
        @Override
        public @Nullable Message getMessage(MessageId messageId) {
            StoredMessage message = findMessage(messageId);
            return message == null ? null : readMessage(message);
        }

        private Message readMessage(StoredMessage message) {
            if (message.guard() != null) {
                guardUndosByEmail.put(message.emailId(), message.guard().undo());
            }
            return toMessage(message);
        }

        @Override
        public List<Message> listFamily(Message member) {
            FamilyFinder finder = new FamilyFinder(MailboxWriter.this);
            List<StoredMessage> family = member.guard() != null
                    ? finder.listGuardedFamily(getStoredMessage(member.id().value()))
                    : Objects.requireNonNull(findForwardedFamilies(finder).get(member.emailId()));
            family.forEach(message -> cachedMessages.putIfAbsent(message.id(), message));
            return family.stream().map(this::readMessage).toList();
        }

        @Override
        public boolean hasFamilyMember(Message member, Predicate<Message> predicate) {
            return messages.hasFamilyMember(Guard.getFamilyId(member), other -> predicate.test(toMessage(other)));
        }

        @Override
        public RulesVersion getRulesVersion() {
            return RulesVersion.forFeatureLevel(getFeatureLevel());
        }

        /** The families of one verb share a search, because it can take a scan. */
        private Map<EmailId, List<StoredMessage>> findForwardedFamilies(FamilyFinder finder) {
            if (forwardedFamilies == null) {
                forwardedFamilies = finder.findFamilies(
                        forwardedIds.stream()
                                .map(messageId -> getStoredMessage(messageId.value()))
                                .filter(message -> message.guard() == null)
                                .toList(),
                        getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5));
            }
            return forwardedFamilies;
        }

        @Override
        public boolean hasMessage(EmailId emailId) {
            return emails.get(emailId).usage().messageCount() > 0;
        }

        @Override
        public void putMessage(Message message) {
            MailboxWriter.this.putMessage(message);
        }

        @Override
        public void removeMessage(MessageId messageId) {
            StoredMessage message = getStoredMessage(messageId.value());
            updateUsage(message.emailId(), EmailTable.removeMessage(messageId, position));
            replaceMessage(message, null);
            placer.recordRemoval(message);
        }

        @Override
        public Collection<MessageId> listMessageIds(String folder) {
            return folders.get(folder).messageCount == 0
                    ? Set.of()
                    : listMessages(folder).stream().map(Message::id).toList();
        }

        @Override
        public boolean hasFolder(String name) {
            return folders.find(name) != null;
        }

        @Override
        public void createFolder(String name) {
            // An open stage has resolved folder names to ids, which a change of the layout invalidates.
            discardReleasedStage();
            long stagedId = publishedStageId == 0 ? 0 : getReleasedStage().findFolderId(name);
            Folder folder = folders.create(stagedId != 0 ? stagedId : head.nextFolderId++, name, shard.getTimeMs());
            if (stagedId != 0) {
                getReleasedStage().publishFolder(folder);
            } else if (cutoverUndo != 0) {
                new FormerFolders(MailboxWriter.this).continueFolder(folder, cutoverDiff, shard.getTimeMs());
            }
        }

        @Override
        public void renameFolder(String source, String destination) {
            discardReleasedStage();
            Folder folder = folders.get(source);
            new FormerFolders(MailboxWriter.this).recordName(folder, shard.getTimeMs());
            folders.rename(folder, destination);
        }

        @Override
        public void removeFolder(String name) {
            discardReleasedStage();
            Folder folder = folders.get(name);
            new FormerFolders(MailboxWriter.this).recordName(folder, shard.getTimeMs());
            folders.remove(folder);
            shard.listener.onFolderChanged(id, folder.id);
        }

        @Override
        public boolean isSubscribed(String name) {
            return folders.isSubscribed(name);
        }

        @Override
        public void setSubscribed(String name, boolean subscribed) {
            folders.setSubscribed(name, subscribed);
        }

        @Override
        public boolean isDiscarded(EmailId emailId) {
            return MailboxWriter.this.isDiscarded(emailId);
        }

        @Override
        public void setDiscarded(EmailId emailId, boolean discarded) {
            updateUsage(emailId, EmailTable.setDiscarded(discarded));
        }

        @Override
        public boolean isDeleted() {
            return head.deleted;
        }

        @Override
        public void setDeleted(boolean deleted) {
            head.deleted = deleted;
            head.deletionPosition = position;
            shard.listener.onFolderChanged(id, ChangeListener.ALL_FOLDERS);
        }

        @Override
        public long getLastUndo() {
            return getLastCutover();
        }

        @Override
        public void setLastUndo(long undo) {
            head.undos = AppliedUndos.createOrdered(undo);
        }
    }
}
