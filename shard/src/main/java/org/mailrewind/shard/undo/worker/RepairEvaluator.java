package org.mailrewind.shard.undo.worker;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.shard.machine.FilterEvaluator;
import org.mailrewind.shard.machine.TrackedIds;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.undo.state.ReplayFilter;
import org.mailrewind.shard.undo.state.ReplayFilter.Program;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.ScannerFields;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.EmailTable;
import org.mailrewind.store.ReplayReader;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.notice.EmailDescriptions;
import org.mailrewind.store.segment.FieldSet;

/** Runs repair filters on the email of a {@link ReplayReader}'s current record, and reads no more of it than they need. */
final class RepairEvaluator {
    private static final FieldSet DESCRIBED_FIELDS = new FieldSet(List.of("date", "from", "subject"));
    private static final EmailSource NO_BODY = () -> {
        throw new IllegalStateException("a script without a body test has read a body");
    };

    private final ShardPlan plan;
    private final StoredMailbox mailbox;
    private final ReplayReader reader;
    private final Long2ObjectMap<TrackedIds> trackedIdsByUndo;
    private final LongFunction<String> readFilterSource;
    private long searchedBytes;

    RepairEvaluator(
            ShardPlan plan, StoredMailbox mailbox, ReplayReader reader, Long2ObjectMap<TrackedIds> trackedIdsByUndo) {
        this.plan = plan;
        this.mailbox = mailbox;
        this.reader = reader;
        this.trackedIdsByUndo = trackedIdsByUndo;
        readFilterSource = reader::readFilterSource;
    }

    /** Returns the verdict of the filter of {@code undo}. */
    Verdict evaluateFilter(long undo, DeliveryOutline delivery, Predicate<String> folderExists) {
        ReplayFilter filter = plan.getFilter(undo);
        Program detector = plan.trustsRecordedVerdict(delivery)
                ? filter.findDetector(delivery.getFilterVersion(), readFilterSource)
                : null;
        if (detector != null
                && runProgram(detector, delivery, folderExists, DuplicateTracker.EMPTY)
                                .getTargetsCount()
                        > 0) {
            return delivery.getVerdict();
        }
        DuplicateTracker duplicates = filter.getProgram().script().readsMailbox()
                ? trackedIdsByUndo
                        .computeIfAbsent(undo, _ -> new TrackedIds())
                        .startStoredDelivery(mailbox, delivery.getEmailId())
                : DuplicateTracker.EMPTY;
        return runProgram(filter.getProgram(), delivery, folderExists, duplicates);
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
        TrackedIds trackedIds = usesRecordedFilter
                ? new TrackedIds()
                : trackedIdsByUndo.computeIfAbsent(filterUndo, _ -> new TrackedIds());
        searchedBytes += script.readsBody() ? delivery.getSizeBytes() : 0;
        ByteBuffer header = reader.readHeader(emailId, delivery.isRepeat());
        return FilterEvaluator.evaluate(
                script,
                delivery.parseEnvelope(),
                delivery.getSizeBytes(),
                ByteBuffer.wrap(ScannerFields.replace(ScannerFields.copyBytes(header), answer)),
                reader.openEmail(emailId, header),
                folderExists,
                trackedIds.startStoredDelivery(mailbox, emailId));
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

    private Verdict runProgram(
            Program program, DeliveryOutline delivery, Predicate<String> folderExists, DuplicateTracker duplicates) {
        SieveScript script = program.script();
        FieldSet fields = program.fields();
        ByteBuffer header = fields == null
                ? reader.readHeader(delivery.getEmailId(), delivery.isRepeat())
                : reader.readHeaderFields(delivery.getEmailId(), delivery.isRepeat(), fields);
        searchedBytes += script.readsBody() ? delivery.getSizeBytes() : 0;
        boolean omitsEnvelope = plan.usesShortcuts() && fields != null && !script.readsEnvelope();
        return FilterEvaluator.evaluate(
                script,
                omitsEnvelope ? Envelope.getDefaultInstance() : delivery.parseEnvelope(),
                delivery.getSizeBytes(),
                header,
                script.readsBody() ? reader.openEmail(delivery.getEmailId(), header) : NO_BODY,
                folderExists,
                duplicates);
    }
}
