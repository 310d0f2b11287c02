package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.CutoverNotice;
import org.mailrewind.shard.proto.CutoverPart;
import org.mailrewind.store.Folder;
import org.mailrewind.store.FolderTable;
import org.mailrewind.store.PendingTask;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.cutover.PartApplier;
import org.mailrewind.store.kv.Family;

/** Compares the rows that a cutover's parts ship, under random writes and faults, with those of the plain apply function. */
class CutoverPropertyTest extends ShardFixture {
    private static final String FILTER = """
            require ["fileinto", "mailbox", "imap4flags"];
            if header :matches "Subject" "*1" { discard; }
            elsif header :matches "Subject" "*2" { fileinto :create "New"; }
            elsif header :matches "Subject" "*3" { fileinto :flags "$Label" "Junk"; }
            elsif header :matches "Subject" "*4" { fileinto :create "Work"; keep; }
            elsif header :matches "Subject" "*5" { fileinto "Junk"; }
            """;

    private static final List<String> OWN_FOLDERS = List.of("New", "Work", "Old");

    private TestShard twin;
    private Random random;
    private RandomWrites writes;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("cutover.seeds", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void shippedRowsEqualThoseOfThePlainApplyFunction(long seed, @TempDir Path twinDirectory) throws IOException {
        random = new Random(seed);
        writes = new RandomWrites(random);
        boolean isDirect = seed % 3 == 0;
        try (TestShard opened = new TestShard(twinDirectory)) {
            twin = opened;
            for (TestShard each : List.of(shard, twin)) {
                each.deliverMany(seed % 10 == 0 ? 1300 : 40, "Junk");
            }
            applyRandomWrites(80);
            ManualCommit commit =
                    new ManualCommit(shard, FILTER, isDirect ? 4096 : seed % 10 == 0 ? 200 : random.nextInt(30));
            MailboxDiff diff = cutOverUnderFaults(commit);

            EmailId noticeId = new EmailId(shard.read(ShardView::getPosition));
            CutoverNotice.Builder notice = CutoverNotice.newBuilder();
            notice.getContentBuilder().setData(NoticeChecker.checkNotice(shard, noticeId, diff, random));
            twin.execute(transaction -> transaction.cutOver(TestShard.MAILBOX, 1, diff, notice.build()));

            assertThat(describeMailbox(shard, isDirect)).containsExactlyElementsOf(describeMailbox(twin, isDirect));
            assertThat(shard.listHistory()).isEqualTo(twin.listHistory());
            checkFoldingUnderWrites(commit);
            assertThat(shard.<HistoryRecord>readMailbox(
                            mailbox -> mailbox.getHistory().find(noticeId.value())))
                    .isEqualTo(twin.listHistory().getLast());
        }
    }

    /** Returns the diff at the moment of the cutover. */
    private MailboxDiff cutOverUnderFaults(ManualCommit commit) {
        List<CutoverPart> loggedParts = new ArrayList<>();
        boolean isHeld = false;
        MailboxDiff diff = null;
        while (!commit.isCutOver()) {
            assertThat(loggedParts).hasSizeLessThan(1000);
            if (loggedParts.size() < 10 && random.nextInt(20) == 0) {
                commit.changeLeader();
            }
            applyRandomWrites(commit.needsExclusiveAccess() ? 0 : random.nextInt(3));
            CutoverPart part = commit.buildPart();
            applyRandomWrites(commit.needsExclusiveAccess() || isHeld ? 0 : random.nextInt(3));
            if (!loggedParts.isEmpty() && random.nextInt(5) == 0) {
                commit.applyPart(loggedParts.get(random.nextInt(loggedParts.size())));
            }
            diff = commit.computeDiff();
            isHeld = commit.applyPart(part) == PartApplier.Result.STALE;
            loggedParts.add(part);
        }
        loggedParts.forEach(commit::applyPart);
        return diff;
    }

    private void checkFoldingUnderWrites(ManualCommit commit) {
        while (!commit.isFinished()) {
            for (int count = 0; count < 10; count++) {
                shard.apply(createWrite(shard));
            }
            List<Object> expected = describeMailbox(shard, true);
            commit.applyPart(commit.buildPart());
            assertThat(describeMailbox(shard, true)).isEqualTo(expected);
        }
        assertThat(shard.<List<PendingTask>>read(view -> view.listPendingTasks(1)))
                .isEmpty();
    }

    private void applyRandomWrites(int count) {
        for (int index = 0; index < count; index++) {
            Command.Builder write = createWrite(twin);
            if (random.nextInt(4) == 0) {
                write.getMailboxBuilder().getRequestBuilder().setClientAddress(ManualCommit.CANCELLED_CLIENT);
            }
            assertThat(shard.apply(write)).isEqualTo(twin.apply(write));
        }
    }

    private Command.Builder createWrite(TestShard source) {
        String name = OWN_FOLDERS.get(random.nextInt(OWN_FOLDERS.size()));
        long firstUid = random.nextInt(1, 40);
        return switch (random.nextInt(14)) {
            case 0 -> TestShard.prepare(Requests.createFolder(name));
            case 1 ->
                TestShard.prepare(Requests.renameFolder(name, OWN_FOLDERS.get(random.nextInt(OWN_FOLDERS.size()))));
            case 2 -> TestShard.prepare(Requests.deleteFolder(name));
            case 3 -> TestShard.prepare(Requests.subscribe(name, random.nextBoolean()));
            case 4 ->
                TestShard.prepare(
                        Requests.move(Requests.select(TestShard.JUNK, UidSet.ofRange(firstUid, firstUid + 3)), name));
            case 5 -> TestShard.prepare(Requests.deliver("repeated" + random.nextInt(12)));
            case 6 -> TestShard.prepare(Requests.deliver("repeated" + random.nextInt(12)), name);
            default -> writes.next(source, 4);
        };
    }

    /** A staged cutover leaves gaps in the UIDs and MODSEQs, so only {@code includesCounters} lists those. */
    private static List<Object> describeMailbox(TestShard source, boolean includesCounters) {
        return source.readMailbox(mailbox -> {
            List<Object> facts = new ArrayList<>(mailbox.getHistory().listLayoutEntries(0));
            FolderTable folders = mailbox.getFolders();
            facts.add(List.of(
                    mailbox.getVersion(),
                    mailbox.getVerbCount(),
                    folders.getCount(),
                    folders.getSubscriptionCount(),
                    folders.listSubscriptions()));
            for (StoredMessage message : IndexChecker.check(mailbox).values()) {
                facts.add(List.of(
                        mailbox.toMessage(message),
                        message.shown(),
                        message.forwardedSinceCutover(),
                        message.sizeBytes(),
                        message.headerSizeBytes(),
                        message.internalDateMs(),
                        includesCounters ? List.of(message.uid(), message.modseq()) : ""));
            }
            folders.listAll().stream()
                    .sorted(Comparator.comparing(Folder::getName))
                    .forEach(folder -> facts.add(describeFolder(mailbox, folder, includesCounters)));
            for (long id = 1; id <= mailbox.getVersion(); id++) {
                StoredEmail email = mailbox.getEmails().find(new EmailId(id));
                if (email != null) {
                    StoredEmail.Usage usage = email.usage();
                    facts.add(Arrays.asList(
                            id,
                            usage.messageCount(),
                            usage.messageIdXor(),
                            usage.discarded(),
                            includesCounters ? usage.releasePosition() : 0,
                            email.messageIdHash(),
                            mailbox.getEmails().findSoleMessage(email.messageIdHash())));
                }
            }
            facts.add(computeRetainedEmailBytes(source));
            return facts;
        });
    }

    private static List<Object> describeFolder(StoredMailbox mailbox, Folder folder, boolean includesCounters) {
        List<Object> facts = new ArrayList<>(List.of(folder.getName()));
        List<String> keywords = mailbox.getFolders().listKeywords(folder);
        mailbox.forEachMessage(
                folder.getName(),
                message -> assertThat(message.flags().getKeywordsList()).isSubsetOf(keywords));
        mailbox.getMessages()
                .visitRedirects(
                        folder.getId(),
                        1,
                        Folder.MAX_UID,
                        redirect -> facts.add(List.of(
                                folder.hasRedirects(),
                                redirect.folder(),
                                redirect.uid(),
                                redirect.messageId(),
                                includesCounters ? redirect : "")));
        if (includesCounters) {
            long[] changedUids =
                    mailbox.getHistory().findChangedUids(folder, Math.max(1, folder.getHighestModseq() - 2));
            facts.addAll(List.of(
                    keywords,
                    folder.getUidValidity(),
                    folder.getUidNext(),
                    folder.getHighestModseq(),
                    changedUids == null ? "scan" : UidSet.of(changedUids)));
        }
        return facts;
    }

    private static long computeRetainedEmailBytes(TestShard source) {
        long historyBytes = source.dumpRows(Family.HISTORY).stream()
                .mapToLong(row -> (row.length() - row.indexOf('=') - 1) / 2)
                .sum();
        return source.read(ShardView::getRetainedBytes) - historyBytes;
    }
}
