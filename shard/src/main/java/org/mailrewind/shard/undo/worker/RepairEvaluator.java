package org.mailrewind.shard.undo.worker;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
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
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.NoChangeReason;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.RepairFilter;
import org.mailrewind.replay.UnfilterableEmailException;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.filter.ReplayFilter;
import org.mailrewind.shard.filter.ReplayFilter.Program;
import org.mailrewind.shard.machine.DuplicateTests;
import org.mailrewind.shard.machine.RepeatHeaders;
import org.mailrewind.shard.proto.DuplicateTest;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.undo.state.DiscardChecks;
import org.mailrewind.shard.undo.state.LeasedFilters;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.ScannerFields;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.sieve.HeaderTests;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.EmailTable;
import org.mailrewind.store.ReplayReader;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable;
import org.mailrewind.store.TrackedIdTable.TrackedId;
import org.mailrewind.store.notice.EmailDescriptions;
import org.mailrewind.store.segment.FieldSet;
import org.mailrewind.store.segment.TestResults;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs repair filters on the email of a {@link ReplayReader}'s current record, and reads no more of it than they need. */
final class RepairEvaluator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RepairEvaluator.class);
    private static final FieldSet DESCRIBED_FIELDS = new FieldSet(List.of("date", "from", "subject"));
    private static final Verdict JUNK_VERDICT = Verdict.newBuilder()
            .addTargets(Target.newBuilder().setFolder(FolderNames.JUNK))
            .build();
    private static final EmailSource NO_BODY = () -> {
        throw new IllegalStateException("a script without a body test has read a body");
    };

    private record RepairVersion(long undo, DecodingVersion version) {}

    private final ShardPlan plan;
    private final StoredMailbox mailbox;
    private final LiveMailboxAdapter live;
    private final RepairedIds repairedIds;

    private final LongFunction<String> readFilterSource;
    private final LeasedFilters filters;
    private @Nullable RepairVersion lastRepair;
    private long searchedBytes;

    RepairEvaluator(ShardPlan plan, LiveMailboxAdapter live, RepairedIds repairedIds) {
        this.plan = plan;
        this.live = live;
        this.mailbox = live.getMailbox();
        this.repairedIds = repairedIds;
        readFilterSource = mailbox.getShard()::getFilterSource;
        filters = new LeasedFilters(plan, mailbox.getShard());
    }

    @Override
    public void close() {
        filters.close();
    }

    /** Returns the verdict of the filter of {@code undo}. */
    Verdict evaluateFilter(long undo, DeliveryOutline delivery, Predicate<String> folderExists) {
        if (lastRepair == null || lastRepair.undo() != undo) {
            lastRepair = new RepairVersion(undo, plan.getDecodingVersion(undo));
        }
        ReplayFilter filter = filters.getFilter(undo);
        DecodingVersion version = lastRepair.version();
        TestResults results = version == HeaderTests.VERSION ? live.getReader().findTestResults() : null;
        Program residual = results == null ? null : filter.findResidual(results, readFilterSource);
        // There is a residual only if neither script reads the mailbox. A detector may still save the read of a body.
        if (residual != null && !residual.script().readsBody()) {
            Verdict constant = residual.constantVerdict();
            return checkDiscard(
                    constant != null
                            ? constant
                            : runProgram(residual, version, delivery, folderExists, DuplicateTracker.EMPTY),
                    delivery,
                    filter.getProgram().script().readsBody());
        }
        Program detector = plan.trustsRecordedVerdict(mailbox.getShard(), undo, delivery)
                        && !hasLargeHeader(version, delivery)
                        && hasAllFolders(delivery.getSiteVerdict(), folderExists)
                ? filter.findDetector(delivery.getFilterVersion(), readFilterSource)
                : null;
        // There is a detector only if neither script reads the mailbox.
        if (detector != null
                && runProgram(detector, version, delivery, folderExists, DuplicateTracker.EMPTY)
                                .getTargetsCount()
                        > 0) {
            return checkDiscard(
                    delivery.getSiteVerdict(),
                    delivery,
                    filter.getProgram().script().readsBody());
        }
        Program program = residual != null ? residual : filter.getProgram();

        DuplicateTests duplicates = repairedIds.startDelivery(mailbox, delivery);
        Verdict verdict = runProgram(program, version, delivery, folderExists, duplicates);
        return adoptVerdict(
                checkDiscard(verdict, delivery, filter.getProgram().script().readsBody()), undo, delivery, duplicates);
    }

    /** Returns {@code verdict}, or throws {@link UnfilterableEmailException} if it may be a new discard on damaged bytes. */
    private Verdict checkDiscard(Verdict verdict, DeliveryOutline delivery, boolean readsBody) {
        if (verdict.getTargetsCount() == 0
                && (delivery.getSiteVerdict().getTargetsCount() > 0 || plan.hasEarlierRepair())
                && (readsBody || !live.getReader().isHeaderVerified())) {
            searchedBytes += readsBody ? delivery.getSizeBytes() : 0;
            if (!DiscardChecks.isIntact(mailbox, delivery.getEmailId(), readsBody)) {
                throw new UnfilterableEmailException(NoChangeReason.DAMAGED);
            }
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
            return delivery.getSiteVerdict();
        }
        DuplicateTests duplicates = repairedIds.startDelivery(mailbox, delivery);
        Verdict verdict =
                runProgram(program, plan.getRecordedDecodingVersion(delivery), delivery, folderExists, duplicates);
        return adoptVerdict(checkDiscard(verdict, delivery, program.script().readsBody()), 0, delivery, duplicates);
    }

    /** Implements {@link RepairFilter#evaluateIfInputsDiffer}. */
    Verdict evaluateIfInputsDiffer(
            DeliveryOutline delivery,
            Predicate<String> folderExists,
            Predicate<String> liveFolderExists,
            LongPredicate isReverted) {
        Program program = findRecordedProgram(delivery);
        if (program == null) {
            return delivery.getSiteVerdict();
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
                : delivery.getSiteVerdict();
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

    /** Implements {@link RepairFilter#evaluateRescanned}. It takes no shortcut, because the recorded verdict saw other header fields. */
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
                ? filters.getRecordedFilter(delivery.getFilterVersion())
                : filters.getFilter(filterUndo).getProgram().script();
        searchedBytes += script.readsBody() ? delivery.getSizeBytes() : 0;
        ByteBuffer header = live.getReader().readHeader(emailId, delivery.isRepeat());
        DecodingVersion version = usesRecordedFilter
                ? plan.getRescanDecodingVersion(mailbox.getShard(), rescanUndo, delivery)
                : plan.getDecodingVersion(filterUndo);
        BiFunction<UnaryOperator<ByteBuffer>, DuplicateTracker, Verdict> runScript =
                (editFields, duplicates) -> FilterEvaluator.evaluateEdited(
                        script.withVersion(version),
                        delivery.parseEnvelope(),
                        delivery.getSizeBytes(),
                        getOwnHeader(delivery, header),
                        editFields,
                        live.getReader().openEmail(emailId, header),
                        folderExists,
                        duplicates,
                        () -> rejectLargeHeader(delivery));

        DuplicateTests duplicates = repairedIds.startDelivery(mailbox, delivery);
        Verdict verdict = runScript.apply(
                fields -> ByteBuffer.wrap(ScannerFields.replace(ScannerFields.copyBytes(fields), answer)), duplicates);
        // The rescore has scanned only what the filters of its time would discard.
        if (verdict.getTargetsCount() == 0
                && plan.isRescored(rescanUndo, answer)
                && runScript
                                .apply(UnaryOperator.identity(), repairedIds.startDelivery(mailbox, delivery))
                                .getTargetsCount()
                        > 0) {
            verdict = JUNK_VERDICT;
        }
        return adoptVerdict(
                checkDiscard(verdict, delivery, true), usesRecordedFilter ? 0 : filterUndo, delivery, duplicates);
    }

    /** Returns the delivery's recorded filter version, or null if its verdict cannot depend on the timeline. */
    private @Nullable Program findRecordedProgram(DeliveryOutline delivery) {
        return plan.readsMailbox(mailbox.getShard(), delivery.getFilterVersion())
                ? new Program(filters.getRecordedFilter(delivery.getFilterVersion()), null)
                : null;
    }

    /**
     * Replaces the delivery's tracked ids with those of a new run, and returns the verdict that follows from that run.
     *
     * @param filterUndo the undo whose filter ran, or zero for the recorded version
     */
    private Verdict adoptVerdict(
            Verdict verdict, long filterUndo, DeliveryOutline delivery, DuplicateTests duplicates) {
        removeLiveIds(delivery);
        repairedIds.addIds(delivery, duplicates.getTrackedHashes());
        // A test of the first delivery's fields is no reason to discard a repeat.
        boolean isUnfoundedDiscard = verdict.getTargetsCount() == 0
                && delivery.isRepeat()
                && !delivery.parseDeliver().hasRepeatHeader()
                && mayTestTransactionFields(filterUndo, delivery.getFilterVersion());
        Verdict adopted = isUnfoundedDiscard ? delivery.getSiteVerdict() : verdict;
        if (adopted.getTargetsCount() == 0 && plan.readsMailbox(mailbox.getShard(), delivery.getFilterVersion())) {
            repairedIds.markDiscarded(delivery);
        }
        return adopted;
    }

    private boolean mayTestTransactionFields(long filterUndo, long recordedVersion) {
        if (filterUndo == 0) {
            return RepeatHeaders.mayTestTransactionFields(
                    filters.getRecordedFilter(recordedVersion), readFilterSource.apply(recordedVersion));
        }
        ReplayFilter filter = filters.getFilter(filterUndo);
        return RepeatHeaders.mayTestTransactionFields(filter.getProgram().script(), filter.getSource());
    }

    void removeLiveIds(DeliveryOutline delivery) {
        if (plan.readsMailbox(mailbox.getShard(), delivery.getFilterVersion())) {
            repairedIds.removeLiveIds(delivery);
        }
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
                HeaderBlock.of(live.getReader().readHeaderFields(delivery.getEmailId(), false, DESCRIBED_FIELDS)),
                delivery.getTimeMs());
    }

    /** See {@link org.mailrewind.store.ReplayReader#findDeliveredEmail}. */
    @Nullable
    StoredEmail findDeliveredEmail() {
        return live.getReader().findDeliveredEmail();
    }

    /** See {@link org.mailrewind.replay.RepairFilter#describeMessage}. */
    @Nullable
    DeliveredMessage describeMessage(DeliveryOutline delivery) {
        int headerSizeBytes = live.getReader().getHeaderSizeBytes();
        return headerSizeBytes == 0 || headerSizeBytes >= EmailTable.MAX_STORED_HEADER_BYTES
                ? null
                : new DeliveredMessage(
                        live.getReader().getDeliveredUid(),
                        ShownLevel.SHOWN_LEVEL_NONE,
                        delivery.getSizeBytes(),
                        headerSizeBytes,
                        delivery.getTimeMs());
    }

    private boolean hasLargeHeader(DecodingVersion version, DeliveryOutline delivery) {
        if (!delivery.isRepeat()) {
            int knownSizeBytes = live.getReader().getHeaderSizeBytes();
            if (!FilterEvaluator.isLargeHeader(
                    version, knownSizeBytes == 0 ? delivery.getSizeBytes() : knownSizeBytes)) {
                return false;
            }
        }
        ByteBuffer header = live.getReader().readHeader(delivery.getEmailId(), delivery.isRepeat());
        return FilterEvaluator.isLargeHeader(
                version, getOwnHeader(delivery, header).remaining());
    }

    private static Verdict rejectLargeHeader(DeliveryOutline delivery) {
        LOG.warn(
                "Email {} to {} is not filtered again: its tested header fields exceed {} bytes",
                delivery.getEmailId(),
                delivery.parseEnvelope().getRecipient(),
                SieveScript.MAX_HEADER_BYTES);
        throw new UnfilterableEmailException(NoChangeReason.HEADER_TOO_LARGE);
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
                ? live.getReader().readHeader(delivery.getEmailId(), delivery.isRepeat())
                : live.getReader().readHeaderFields(delivery.getEmailId(), delivery.isRepeat(), fields);
        searchedBytes += script.readsBody() ? delivery.getSizeBytes() : 0;
        boolean omitsEnvelope = plan.usesShortcuts() && fields != null && !script.readsEnvelope();
        return FilterEvaluator.evaluateEdited(
                script,
                omitsEnvelope ? Envelope.getDefaultInstance() : delivery.parseEnvelope(),
                delivery.getSizeBytes(),
                getOwnHeader(delivery, header),
                UnaryOperator.identity(),
                script.readsBody() || hasLargeHeader
                        ? live.getReader().openIndexedEmail(delivery.getEmailId(), delivery.isRepeat())
                        : NO_BODY,
                folderExists,
                duplicates,
                () -> rejectLargeHeader(delivery));
    }
}
