package org.mailrewind.shard.undo.worker;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.RepairFilter;
import org.mailrewind.replay.UnfilterableEmailException;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.filter.ReplayFilter;
import org.mailrewind.shard.filter.ReplayFilter.Program;
import org.mailrewind.shard.machine.DuplicateTests;
import org.mailrewind.shard.machine.RepeatHeaders;
import org.mailrewind.shard.machine.TrackedIds;
import org.mailrewind.shard.proto.DuplicateTest;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.ScannerFields;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.EmailTable;
import org.mailrewind.store.ReplayReader;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable;
import org.mailrewind.store.TrackedIdTable.TrackedId;
import org.mailrewind.store.notice.EmailDescriptions;
import org.mailrewind.store.segment.FieldSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs repair filters on the email of a {@link ReplayReader}'s current record, and reads no more of it than they need. */
final class RepairEvaluator {
    private static final Logger LOG = LoggerFactory.getLogger(RepairEvaluator.class);
    private static final FieldSet DESCRIBED_FIELDS = new FieldSet(List.of("date", "from", "subject"));
    private static final EmailSource NO_BODY = () -> {
        throw new IllegalStateException("a script without a body test has read a body");
    };

    private final ShardPlan plan;
    private final StoredMailbox mailbox;
    private final ReplayReader reader;
    private final RepairedIds repairedIds;

    /** Each repair of rules version 1 or 2 has its own. */
    private final Long2ObjectMap<TrackedIds> trackedIdsByUndo;

    private final LongFunction<String> readFilterSource;
    private long searchedBytes;

    RepairEvaluator(
            ShardPlan plan,
            StoredMailbox mailbox,
            ReplayReader reader,
            RepairedIds repairedIds,
            Long2ObjectMap<TrackedIds> trackedIdsByUndo) {
        this.repairedIds = repairedIds;
        this.plan = plan;
        this.mailbox = mailbox;
        this.reader = reader;
        this.trackedIdsByUndo = trackedIdsByUndo;
        readFilterSource = reader::readFilterSource;
    }

    /** Returns the verdict of the filter of {@code undo}. */
    Verdict evaluateFilter(long undo, DeliveryOutline delivery, Predicate<String> folderExists) {
        ReplayFilter filter = plan.getFilter(undo);
        DecodingVersion version = plan.getDecodingVersion(undo);
        Program detector = plan.hasVersion3(undo)
                        && plan.trustsRecordedVerdict(mailbox.getShard(), undo, delivery)
                        && !hasLargeHeader(version, delivery)
                        && hasAllFolders(delivery.getVerdict(), folderExists)
                ? filter.findDetector(delivery.getFilterVersion(), readFilterSource)
                : null;
        // There is a detector only if neither script reads the mailbox.
        if (detector != null
                && runProgram(detector, version, delivery, folderExists, DuplicateTracker.EMPTY)
                                .getTargetsCount()
                        > 0) {
            return delivery.getVerdict();
        }
        Program program = filter.getProgram();
        if (plan.hasVersion3(undo)) {
            DuplicateTests duplicates = repairedIds.startDelivery(mailbox, delivery);
            return adoptVerdict(
                    runProgram(program, version, delivery, folderExists, duplicates), undo, delivery, duplicates);
        }
        DuplicateTests duplicates = startVersion2Delivery(getVersion2Ids(undo), delivery);
        Verdict verdict = runProgram(program, version, delivery, folderExists, duplicates);
        replaceIds(delivery, duplicates, undo);
        return verdict;
    }

    /** Implements {@link RepairFilter#evaluateReplaced}. */
    Verdict evaluateReplaced(long undo, DeliveryOutline delivery, Predicate<String> folderExists, boolean isDiscarded) {
        if (plan.isSuperseded(undo, delivery)) {
            return delivery.getVerdict();
        }
        DuplicateTests duplicates = startVersion2Delivery(getVersion2Ids(undo), delivery);
        Verdict verdict = runProgram(
                plan.getFilter(undo).getProgram(), plan.getDecodingVersion(undo), delivery, folderExists, duplicates);
        if (isDiscarded && verdict.getTargetsCount() > 0) {
            // That filter would go on discarding the duplicates of an email that this timeline lacks.
            duplicates.getTrackedHashes().clear();
        }
        return verdict;
    }

    /** A recorded target whose folder is missing may have lost its {@code :create} to the folder limit. */
    private static boolean hasAllFolders(Verdict recorded, Predicate<String> folderExists) {
        return recorded.getTargetsList().stream()
                .allMatch(target -> target.getCreate() || folderExists.test(target.getFolder()));
    }

    /** Implements {@link RepairFilter#evaluateRecorded}. */
    Verdict evaluateRecorded(DeliveryOutline delivery, Predicate<String> folderExists) {
        Program program = findRecordedProgram(delivery);
        if (program == null) {
            return delivery.getVerdict();
        }
        DuplicateTests duplicates = repairedIds.startDelivery(mailbox, delivery);
        return adoptVerdict(
                runProgram(program, plan.getRecordedDecodingVersion(delivery), delivery, folderExists, duplicates),
                0,
                delivery,
                duplicates);
    }

    /** Implements {@link RepairFilter#evaluateIfInputsDiffer}. */
    Verdict evaluateIfInputsDiffer(
            DeliveryOutline delivery,
            Predicate<String> folderExists,
            Predicate<String> liveFolderExists,
            LongPredicate isReverted) {
        Program program = findRecordedProgram(delivery);
        if (program == null) {
            return delivery.getVerdict();
        }
        Set<String> testedFolders = new HashSet<>();
        Predicate<String> recordingFolderExists = name -> {
            testedFolders.add(name);
            return folderExists.test(name);
        };
        DuplicateTests duplicates = repairedIds.startDelivery(mailbox, delivery);
        Verdict verdict = runProgram(
                program, plan.getRecordedDecodingVersion(delivery), delivery, recordingFolderExists, duplicates);
        return verdict.getTargetsCount() > 0
                        && (testedFolders.stream()
                                        .anyMatch(name -> folderExists.test(name) != liveFolderExists.test(name))
                                || duplicates.getTests().stream()
                                        .anyMatch(test -> heldForMissingOriginal(test, delivery, isReverted)))
                ? adoptVerdict(verdict, 0, delivery, duplicates)
                : delivery.getVerdict();
    }

    /** Returns whether a test that fails on this timeline held live, for an email that this timeline lacks. */
    private boolean heldForMissingOriginal(DuplicateTest test, DeliveryOutline delivery, LongPredicate isReverted) {
        TrackedId live = test.getDuplicate()
                ? null
                : new TrackedIdTable(mailbox)
                        .findLive(test.getIdHash(), delivery.getPosition(), delivery.getLastUndo());
        return live != null
                && repairedIds.lacksOriginal(live, isReverted)
                && DuplicateTests.isDuplicate(live.timeMs(), test.getWindowStartMs());
    }

    /** Implements {@link RescanFilter}. It takes no shortcut, because the recorded verdict saw other header fields. */
    @Nullable
    Verdict evaluateRescanned(
            long rescanUndo, long filterUndo, DeliveryOutline delivery, Predicate<String> folderExists) {
        EmailId emailId = delivery.getEmailId();
        ScanAnswer answer = RescanRows.findAnswer(mailbox.getShard(), plan.getRescanId(rescanUndo), emailId.value());
        if (answer == null) {
            return null;
        }
        boolean usesRecordedFilter = filterUndo == 0 || plan.isSuperseded(filterUndo, delivery);
        SieveScript script = usesRecordedFilter
                ? plan.getRecordedFilter(mailbox.getShard(), delivery.getFilterVersion())
                : plan.getFilter(filterUndo).getProgram().script();
        searchedBytes += script.readsBody() ? delivery.getSizeBytes() : 0;
        ByteBuffer header = reader.readHeader(emailId, delivery.isRepeat());
        DecodingVersion version = usesRecordedFilter && plan.hasVersion3(Math.max(rescanUndo, filterUndo))
                ? plan.getRecordedDecodingVersion(delivery)
                : plan.getDecodingVersion(usesRecordedFilter ? rescanUndo : filterUndo);
        Function<DuplicateTracker, Verdict> runScript = duplicates -> FilterEvaluator.evaluateEdited(
                script.withVersion(version),
                delivery.parseEnvelope(),
                delivery.getSizeBytes(),
                getOwnHeader(delivery, header),
                fields -> ByteBuffer.wrap(ScannerFields.replace(ScannerFields.copyBytes(fields), answer)),
                reader.openEmail(emailId, header),
                folderExists,
                duplicates,
                () -> rejectLargeHeader(delivery));
        if (plan.hasVersion3(Math.max(rescanUndo, filterUndo))) {
            DuplicateTests duplicates = repairedIds.startDelivery(mailbox, delivery);
            return adoptVerdict(runScript.apply(duplicates), usesRecordedFilter ? 0 : filterUndo, delivery, duplicates);
        }
        DuplicateTests duplicates =
                startVersion2Delivery(usesRecordedFilter ? new TrackedIds() : getVersion2Ids(filterUndo), delivery);
        Verdict verdict = runScript.apply(duplicates);
        replaceIds(delivery, duplicates, Math.max(rescanUndo, filterUndo));
        return verdict;
    }

    /** Returns the delivery's recorded filter version, or null if its verdict cannot depend on the timeline. */
    private @Nullable Program findRecordedProgram(DeliveryOutline delivery) {
        return plan.readsMailbox(mailbox.getShard(), delivery.getFilterVersion())
                ? new Program(plan.getRecordedFilter(mailbox.getShard(), delivery.getFilterVersion()), null)
                : null;
    }

    /**
     * Replaces the delivery's tracked ids with those of a new run, and returns the verdict that follows from that run.
     *
     * @param filterUndo the undo whose filter ran, or zero for the recorded version
     */
    private Verdict adoptVerdict(
            Verdict verdict, long filterUndo, DeliveryOutline delivery, DuplicateTests duplicates) {
        replaceIds(delivery, duplicates, RepairedIds.PERMANENT);
        // A test of the first delivery's fields is no reason to discard a repeat.
        boolean isUnfoundedDiscard = verdict.getTargetsCount() == 0
                && delivery.isRepeat()
                && !delivery.parseDeliver().hasRepeatHeader()
                && mayTestTransactionFields(filterUndo, delivery.getFilterVersion());
        Verdict adopted = isUnfoundedDiscard ? delivery.getVerdict() : verdict;
        if (adopted.getTargetsCount() == 0 && plan.readsMailbox(mailbox.getShard(), delivery.getFilterVersion())) {
            repairedIds.markDiscarded(delivery);
        }
        return adopted;
    }

    private boolean mayTestTransactionFields(long filterUndo, long recordedVersion) {
        if (filterUndo == 0) {
            return RepeatHeaders.mayTestTransactionFields(
                    plan.getRecordedFilter(mailbox.getShard(), recordedVersion),
                    reader.readFilterSource(recordedVersion));
        }
        ReplayFilter filter = plan.getFilter(filterUndo);
        return RepeatHeaders.mayTestTransactionFields(filter.getProgram().script(), filter.getSource());
    }

    private void replaceIds(DeliveryOutline delivery, DuplicateTests duplicates, long endUndo) {
        if (plan.hasVersion3(plan.getUndo())) {
            removeLiveIds(delivery, endUndo);
            repairedIds.addIds(delivery, duplicates.getTrackedHashes(), endUndo);
        }
    }

    void removeLiveIds(DeliveryOutline delivery, long endUndo) {
        if (plan.readsMailbox(mailbox.getShard(), delivery.getFilterVersion())) {
            repairedIds.removeLiveIds(delivery, endUndo);
        }
    }

    private TrackedIds getVersion2Ids(long undo) {
        return trackedIdsByUndo.computeIfAbsent(undo, _ -> new TrackedIds());
    }

    /** Up to rules version 2, a repeat has the position and the time of its email's first delivery. */
    private DuplicateTests startVersion2Delivery(TrackedIds ids, DeliveryOutline delivery) {
        EmailId emailId = delivery.getEmailId();
        long timeMs = delivery.isRepeat() ? mailbox.getEmails().get(emailId).internalDateMs() : delivery.getTimeMs();
        return ids.startDelivery(mailbox, emailId.value(), timeMs, delivery.getLastUndo());
    }

    private static ByteBuffer getOwnHeader(DeliveryOutline delivery, ByteBuffer storedHeader) {
        return delivery.isRepeat() ? RepeatHeaders.decodeHeader(delivery.parseDeliver(), storedHeader) : storedHeader;
    }

    /** Returns the size of the emails that were given to a script with a body test. */
    long getSearchedBytes() {
        return searchedBytes;
    }

    /** Describes the email of a delivery that is not a repeat. */
    EmailDescription describeEmail(DeliveryOutline delivery) {
        return EmailDescriptions.describe(
                HeaderBlock.of(reader.readHeaderFields(delivery.getEmailId(), false, DESCRIBED_FIELDS)),
                delivery.getTimeMs());
    }

    /** See {@link org.mailrewind.replay.RepairFilter#describeMessage}. */
    @Nullable
    DeliveredMessage describeMessage(DeliveryOutline delivery) {
        int headerSizeBytes = reader.getHeaderSizeBytes();
        return headerSizeBytes == 0 || headerSizeBytes >= EmailTable.MAX_STORED_HEADER_BYTES
                ? null
                : new DeliveredMessage(
                        reader.getDeliveredUid(),
                        ShownLevel.SHOWN_LEVEL_NONE,
                        delivery.getSizeBytes(),
                        headerSizeBytes,
                        delivery.getTimeMs());
    }

    private boolean hasLargeHeader(DecodingVersion version, DeliveryOutline delivery) {
        if (!delivery.isRepeat()) {
            int knownSizeBytes = reader.getHeaderSizeBytes();
            if (!FilterEvaluator.isLargeHeader(
                    version, knownSizeBytes == 0 ? delivery.getSizeBytes() : knownSizeBytes)) {
                return false;
            }
        }
        ByteBuffer header = reader.readHeader(delivery.getEmailId(), delivery.isRepeat());
        return FilterEvaluator.isLargeHeader(
                version, getOwnHeader(delivery, header).remaining());
    }

    private static Verdict rejectLargeHeader(DeliveryOutline delivery) {
        LOG.warn(
                "Email {} to {} is not filtered again: its tested header fields exceed {} bytes",
                delivery.getEmailId(),
                delivery.parseEnvelope().getRecipient(),
                SieveScript.MAX_HEADER_BYTES);
        throw new UnfilterableEmailException();
    }

    private Verdict runProgram(
            Program program,
            DecodingVersion version,
            DeliveryOutline delivery,
            Predicate<String> folderExists,
            DuplicateTracker duplicates) {
        SieveScript script = program.script().withVersion(version);
        FieldSet fields = program.fields();
        boolean hasLargeHeader = hasLargeHeader(version, delivery);
        ByteBuffer header = fields == null || delivery.isRepeat() || hasLargeHeader
                ? reader.readHeader(delivery.getEmailId(), delivery.isRepeat())
                : reader.readHeaderFields(delivery.getEmailId(), delivery.isRepeat(), fields);
        searchedBytes += script.readsBody() ? delivery.getSizeBytes() : 0;
        boolean omitsEnvelope = plan.usesShortcuts() && fields != null && !script.readsEnvelope();
        return FilterEvaluator.evaluateEdited(
                script,
                omitsEnvelope ? Envelope.getDefaultInstance() : delivery.parseEnvelope(),
                delivery.getSizeBytes(),
                getOwnHeader(delivery, header),
                UnaryOperator.identity(),
                script.readsBody() || hasLargeHeader ? reader.openEmail(delivery.getEmailId(), header) : NO_BODY,
                folderExists,
                duplicates,
                () -> rejectLargeHeader(delivery));
    }
}
