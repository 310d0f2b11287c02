package org.mailrewind.shard.undo.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.TimelineFolder;
import org.mailrewind.client.proto.TimelineMessage;
import org.mailrewind.client.proto.UndoMailboxView;
import org.mailrewind.model.Address;
import org.mailrewind.model.DiffApplier;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.InMemoryMailbox;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.NoticePage;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.model.proto.NoticeWording;
import org.mailrewind.replay.Diffs;
import org.mailrewind.replay.LiveImages;
import org.mailrewind.replay.LiveMailboxView;
import org.mailrewind.replay.MailboxTimelines;
import org.mailrewind.replay.SampledMailbox;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.NoticeRecords;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.notice.NoticeRenderer;
import org.mailrewind.store.notice.NoticeSummary;
import org.mailrewind.store.notice.UserFilterNotice;

/** Shows an operator what an undo will do to one mailbox, or did. */
public final class UndoInspector {
    private static final int MAX_LISTED_MESSAGE_COUNT = 500;

    /** A message that a verb or a change names is kept in the sample, in a timeline and in the response. */
    private static final int MESSAGE_OVERHEAD_BYTES = 400;

    private static final int HEAP_BYTES_PER_SERIALIZED_BYTE = 4;

    private final ShardView view;
    private final InspectUndo request;
    private final StoredMailbox mailbox;
    private final InspectionBudget budget;
    private final LiveMailboxView live;
    private final Map<EmailId, String> subjects = new HashMap<>();

    private UndoInspector(ShardView view, InspectUndo request, StoredMailbox mailbox, InspectionBudget budget) {
        this.budget = budget;
        this.view = view;
        this.request = request;
        this.mailbox = mailbox;
        this.live = new LiveMailboxAdapter(mailbox);
    }

    public static ControlResponse inspect(
            ShardView view, ControlRequest request, UndoResources resources, BooleanSupplier isCancelled) {
        try (InspectionBudget budget = new InspectionBudget(resources, isCancelled)) {
            return inspect(view, request.getInspectUndo(), request.getPage(), budget);
        }
    }

    private static ControlResponse inspect(
            ShardView view, InspectUndo request, ByteString page, InspectionBudget budget) {
        if (request.getAddress().isEmpty()) {
            return UnchangedEmails.listPage(view, request, page, budget);
        }
        StoredMailbox mailbox = view.findMailbox(MailboxId.of(new Address(request.getAddress())));
        if (mailbox == null) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX, "mailbox " + request.getAddress() + " does not exist");
        }
        return ControlResponse.newBuilder()
                .setUndoMailbox(new UndoInspector(view, request, mailbox, budget).describe())
                .build();
    }

    private UndoMailboxView describe() {
        InspectedUndo undo = InspectedUndo.read(view, request.getUndo());
        ResolvedRepair repair = undo.repair();
        undo.checkRetained(mailbox);
        long cutoverPosition = undo.findCutoverPosition(mailbox);
        HistoryRecord cutover =
                cutoverPosition == 0 ? null : mailbox.getHistory().find(cutoverPosition);
        MailboxDiff diff = cutover == null
                ? MailboxDiff.newBuilder().setDeleted(mailbox.isDeleted()).build()
                : cutover.getVerb().getCutover().getDiff();
        UndoMailboxView.Builder result = UndoMailboxView.newBuilder();
        if (cutover == null
                ? undo.willCutOver(request.getAddress())
                : repair.getRepair().hasFilterSource()
                        || repair.getRepair().hasRescan()
                        || repair.getRepair().hasUserFilterSource()) {
            MailboxReplayer replayer = undo.replayMailbox(request.getAddress(), mailbox, budget);
            if (cutover == null) {
                diff = replayer.computeDiff(mailbox);
            }
            UnchangedEmails.addNotRescanned(replayer.listUnchangedEmails(), undo, mailbox, () -> budget.charge(0))
                    .forEach(email -> result.addUnchanged(
                            UnchangedEmails.describeEmail(email, undo, request.getAddress(), mailbox)));
        }
        budget.charge(estimateSizeBytes(diff.getChangesCount(), diff));
        describeNotice(diff, result);
        if (request.getIncludeTimelines()) {
            // Once the mailbox is cut over, its live timeline is the one that the cutover ended.
            long livePosition = cutover != null ? cutover.getPosition() - 1 : mailbox.getVersion();
            Set<EmailId> changed = diff.getChangesList().stream()
                    .map(change -> new EmailId(change.getEmailId()))
                    .collect(Collectors.toSet());
            long rewindPosition =
                    Math.max(repair.getRewindPosition(), mailbox.getHorizon().position());
            LongList positions = listPositionsAfter(Math.min(rewindPosition, livePosition));
            SampledMailbox sample = new SampledMailbox(live, viewRecords(positions), diff, MAX_LISTED_MESSAGE_COUNT);
            result.addAllSnapshot(listFolders(rewindTo(sample, positions, rewindPosition), sample, changed));
            InMemoryMailbox timeline = rewindTo(sample, positions, livePosition);
            result.addAllLive(listFolders(timeline, sample, changed));
            DiffApplier.apply(timeline, diff);
            result.addAllRepaired(listFolders(timeline, sample, changed));
        }
        return result.build();
    }

    /** Lists the positions of the later verbs, and charges each message that they name once. */
    private LongList listPositionsAfter(long position) {
        LongList positions = new LongArrayList();
        LongSet messageIds = new LongOpenHashSet();
        try (HistoryCursor history = mailbox.getHistory().open(position)) {
            history.forEachRemaining(record -> {
                positions.add(record.getPosition());
                budget.charge(4 * Long.BYTES
                        + LiveImages.list(record).stream()
                                .filter(images -> messageIds.add(images.getMessageId()))
                                .mapToLong(images -> estimateSizeBytes(1, images))
                                .sum());
            });
        }
        return positions;
    }

    private static long estimateSizeBytes(int messageCount, MessageLite content) {
        return (long) MESSAGE_OVERHEAD_BYTES * messageCount
                + (long) HEAP_BYTES_PER_SERIALIZED_BYTE * content.getSerializedSize();
    }

    /** Returns a list that reads a record at each access, because a window's records may not fit in the heap. */
    private List<HistoryRecord> viewRecords(LongList positions) {
        return new AbstractList<>() {
            @Override
            public HistoryRecord get(int index) {
                budget.charge(0);
                return Objects.requireNonNull(mailbox.getHistory().find(positions.getLong(index)));
            }

            @Override
            public int size() {
                return positions.size();
            }
        };
    }

    private InMemoryMailbox rewindTo(SampledMailbox sample, LongList positions, long position) {
        return MailboxTimelines.rewind(
                sample, viewRecords(LongArrayList.toList(positions.longStream().filter(later -> later > position))));
    }

    private List<TimelineFolder> listFolders(InMemoryMailbox timeline, SampledMailbox sample, Set<EmailId> changed) {
        if (timeline.isDeleted()) {
            return List.of();
        }
        Map<String, List<Message>> messagesByFolder = new TreeMap<>();
        timeline.getFolderNames().forEach(name -> messagesByFolder.put(name, List.of()));
        messagesByFolder.putAll(timeline.listMessages().stream().collect(Collectors.groupingBy(Message::folder)));
        Comparator<Message> changedThenNewest = Comparator.comparing(
                        (Message message) -> changed.contains(message.emailId()))
                .thenComparing(Message::emailId)
                .reversed();
        List<TimelineFolder> folders = new ArrayList<>();
        messagesByFolder.forEach((name, messages) -> folders.add(TimelineFolder.newBuilder()
                .setName(name)
                .setMessageCount(sample.countMessages(messages))
                .addAllMessages(messages.stream()
                        .sorted(changedThenNewest)
                        .limit(MAX_LISTED_MESSAGE_COUNT)
                        .map(this::describeMessage)
                        .toList())
                .build()));
        return folders;
    }

    private TimelineMessage describeMessage(Message message) {
        TimelineMessage described = TimelineMessage.newBuilder()
                .setEmailId(message.emailId().value())
                .setEmailIdSalt(view.getEmailIdSalt(message.emailId().value()))
                .setSubject(getSubject(message.emailId()))
                .addAllFlags(Flags.toNames(message.flags()))
                .build();
        budget.charge(estimateSizeBytes(1, described));
        return described;
    }

    private void describeNotice(MailboxDiff diff, UndoMailboxView.Builder result) {
        NoticePage records = NoticeRecords.read(
                mailbox,
                diff.getChangesList(),
                diff.getFoldersList(),
                email -> budget.charge(estimateSizeBytes(1, email)));
        NoticeRoot root = UserFilterNotice.addReport(
                NoticeSummary.of(records).buildRoot(NoticeRoot.newBuilder().setUndo(request.getUndo())), diff);
        result.setChangesJson(
                NoticeRenderer.of(root, NoticeWording.getDefaultInstance()).renderWholeJson(records));
        if (Diffs.needsNotice(diff)) {
            result.setNotice(root);
        }
    }

    private String getSubject(EmailId emailId) {
        return subjects.computeIfAbsent(emailId, id -> MailboxReplayer.readSubject(mailbox, id));
    }
}
