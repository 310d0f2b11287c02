package org.mailrewind.shard.machine;

import static org.mailrewind.shard.machine.Requests.addFlags;
import static org.mailrewind.shard.machine.Requests.deliver;
import static org.mailrewind.shard.machine.Requests.expunge;
import static org.mailrewind.shard.machine.Requests.fetch;
import static org.mailrewind.shard.machine.Requests.move;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.TestShard.INBOX;
import static org.mailrewind.shard.machine.TestShard.MAILBOX;
import static org.mailrewind.shard.machine.TestShard.TRASH;
import static org.mailrewind.shard.machine.TestShard.describeMove;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FolderSync;
import org.mailrewind.client.proto.ListFolders;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Poll;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.query.MailboxQueries;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.kv.Family;

/** Measures one replica's state machine, without Raft or sockets. docs/design/storage.md gives the command and the figures. */
final class StoreBenchmark {
    private static final int MAILBOX_COUNT = 6000;
    private static final int ENTRY_COMMAND_COUNT = 8;
    private static final int MEASURED_ROUND_COUNT = 20;

    private final Random random = new Random(1);
    private final Map<String, Long> cpuNanosByVerb = new LinkedHashMap<>();
    private final TestShard shard;
    private long sequence;

    private StoreBenchmark(TestShard shard) {
        this.shard = shard;
        shard.keepsLog = false;
    }

    /** Takes {@code verbs}, or the number of messages of one mailbox. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("store-benchmark");
        try (TestShard shard = new TestShard(directory.resolve("database"), 1L << 30)) {
            StoreBenchmark benchmark = new StoreBenchmark(shard);
            if (arguments[0].equals("verbs")) {
                benchmark.measureVerbs(directory);
            } else {
                benchmark.measureMailbox(Integer.parseInt(arguments[0]));
            }
        } finally {
            Database.deleteRecursively(directory);
        }
    }

    private void measureVerbs(Path directory) {
        for (int i = 0; i < MAILBOX_COUNT; i++) {
            shard.createMailbox(getAddress(i));
        }
        int roundCount = 30;
        for (int round = 1; round <= roundCount; round++) {
            UidSet uid = UidSet.of(round);
            if (round == roundCount - MEASURED_ROUND_COUNT + 1) {
                cpuNanosByVerb.clear();
            }
            measureVerb("Deliver", _ -> createDelivery());
            measureVerb("Fetch", _ -> fetch(INBOX, uid, ShownLevel.SHOWN_LEVEL_BODY));
            measureVerb("SetFlags", _ -> addFlags(select(INBOX, uid), "\\Seen", "\\Deleted"));
            measureVerb("Move", _ -> move(select(INBOX, uid), "Trash"));
            measureVerb("Expunge", _ -> expunge(select(TRASH, uid)));
        }
        cpuNanosByVerb.forEach((name, nanos) -> System.out.printf(
                Locale.ROOT,
                "%-10s %6.1f us/verb%n",
                name,
                (double) nanos / 1e3 / MAILBOX_COUNT / MEASURED_ROUND_COUNT));
        shard.getDatabase().writeCheckpoint(directory.resolve("flushed"));
        for (Family family : List.of(Family.META, Family.STATE, Family.HISTORY)) {
            double bytes = (double) shard.getDatabase().getFileSizeBytes(family);
            System.out.printf(
                    Locale.ROOT,
                    "%-10s %6.1f bytes/verb%n",
                    family,
                    bytes / (double) shard.read(ShardView::getPosition));
        }
    }

    private MailboxRequest.Builder createDelivery() {
        MailboxRequest.Builder request = deliver(Long.toHexString(random.nextLong()));
        ByteString email = request.getDeliver().getContent().getData();
        request.getDeliverBuilder()
                .getContentBuilder()
                .setData(email.concat(ByteString.copyFromUtf8("text ".repeat(800))));
        return request;
    }

    /** Applies one verb to every mailbox as a follower does, and adds up the apply thread's CPU time. */
    private void measureVerb(String name, IntFunction<MailboxRequest.Builder> requests) {
        List<ByteString> entries = new ArrayList<>();
        for (int first = 0; first < MAILBOX_COUNT; first += ENTRY_COMMAND_COUNT) {
            Entry.Builder entry = Entry.newBuilder().setTimeMs(++shard.timeMs);
            for (int i = first; i < first + ENTRY_COMMAND_COUNT; i++) {
                RequestId.Builder id = RequestId.newBuilder()
                        .setClient(1)
                        .setSequence(++sequence)
                        .setCompletedBelow(Math.max(0, sequence - 20));
                entry.addCommands(TestShard.prepare(
                        requests.apply(i).setAddress(getAddress(i)).setRequestId(id), "INBOX"));
            }
            entries.add(entry.build().toByteString());
        }
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (ByteString entry : entries) {
            long index = shard.getMachine().getAppliedIndex() + 1;
            shard.getMachine().apply(index, entry, null);
            shard.getMachine().endBatch(index);
        }
        long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        cpuNanosByVerb.merge(name, nanos, Long::sum);
    }

    private void measureMailbox(int messageCount) {
        shard.createMailbox(Requests.ADDRESS);
        for (int done = 0; done < messageCount; done += 100) {
            shard.deliverMany(100, "INBOX");
        }
        measure(
                "STATUS",
                3000,
                _ -> query(
                        Requests.start().setListFolders(ListFolders.newBuilder().setName("INBOX"))));
        measure("SELECT", 3000, _ -> query(Requests.openFolder("INBOX")));
        measure(
                "STORE",
                3000,
                _ -> shard.write(addFlags(
                        select(INBOX, UidSet.of(1 + random.nextInt(messageCount))), "k" + random.nextInt(200))));
        FolderSync.Builder sync = FolderSync.newBuilder()
                .setFolderId(INBOX)
                .setModseq(shard.getFolder("INBOX").getHighestModseq() - 1);
        measure(
                "NOOP",
                3000,
                _ -> query(Requests.start().setPoll(Poll.getDefaultInstance()).setSync(sync)));
        measure("STORE+EXPUNGE", 50, i -> {
            shard.write(addFlags(select(INBOX, UidSet.of(messageCount - i)), "\\Deleted"));
            shard.write(expunge(select(INBOX, UidSet.ALL)));
        });
        if (messageCount >= 10_000) {
            measureStagedCutover(shard.listMessages("INBOX"));
        }
    }

    /** Moves every fifth message. */
    private void measureStagedCutover(List<Message> messages) {
        MailboxDiff.Builder diff = MailboxDiff.newBuilder();
        for (int index = 0; index < messages.size(); index += 5) {
            diff.addChanges(describeMove(messages.get(index).withClientObserved(), "Archive"));
        }
        FixedDiff source = new FixedDiff(diff.build());
        measure(
                "build, stage and publish",
                1,
                _ -> source.cutOver(shard, 1, UndoOptions.defaults().maxInlineChangeCount()));
        measure("fold all", 1, _ -> shard.settleStage());
        measure(
                "read Cutover",
                1,
                _ -> shard.readMailbox(mailbox -> mailbox.getHistory().find(mailbox.getVersion())));
    }

    private void query(MailboxRequest.Builder request) {
        shard.read(view -> MailboxQueries.answer(view, MAILBOX, request.build()));
    }

    private static void measure(String name, int count, IntConsumer operation) {
        long[] nanos = new long[count];
        for (int i = 0; i < count; i++) {
            long startNanos = System.nanoTime();
            operation.accept(i);
            nanos[i] = System.nanoTime() - startNanos;
        }
        Arrays.sort(nanos);
        System.out.printf(
                Locale.ROOT,
                "%-14s median %10.0f us, maximum %10.0f us%n",
                name,
                (double) nanos[count / 2] / 1e3,
                (double) nanos[count - 1] / 1e3);
    }

    private static String getAddress(int index) {
        return "user" + index + "@example.org";
    }
}
