package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.TestShard.INBOX;
import static org.mailrewind.shard.machine.TestShard.JUNK;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ClaimRecent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.CutoverPart;
import org.mailrewind.shard.proto.Reclaim;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.RetentionSweep;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.body.Verification;
import org.mailrewind.store.cutover.PartApplier;
import org.mailrewind.store.kv.Family;

/** A cutover ends after a bounded number of bounded parts, whatever its size and whatever the user does meanwhile. */
class CutoverProgressTest extends ShardFixture {
    private static final int MAX_PART_SIZE_BYTES = 1200 * 1024;

    /** 2,000 moves take about 20 parts of this size. */
    private static final int SMALL_PART_CHANGE_COUNT = 200;

    private static final int DEFAULT_PART_CHANGE_COUNT = UndoOptions.defaults().maxInlineChangeCount();

    /** @param longestRefusalPartCount the most consecutive parts during which writes were refused */
    private record Run(int partCount, int longestRefusalPartCount) {
        boolean refusedWrites() {
            return longestRefusalPartCount > 0;
        }
    }

    static Stream<Named<IntFunction<MailboxRequest.Builder>>> listLightUsers() {
        return Stream.of(
                Named.of("creates folders", step -> Requests.createFolder("Folder" + step)),
                Named.of("renames a folder", step -> Requests.renameFolder("Work" + step, "Work" + (step + 1))),
                Named.of("toggles a subscription", step -> Requests.subscribe("Junk", step % 2 == 1)),
                Named.of(
                        "flags changed messages",
                        step -> Requests.addFlags(select(JUNK, UidSet.of(1 + 13L * step)), "$Work")),
                Named.of(
                        "fetches changed messages",
                        step -> Requests.fetch(JUNK, UidSet.of(1 + 13L * step), ShownLevel.SHOWN_LEVEL_METADATA)));
    }

    @ParameterizedTest
    @MethodSource("listLightUsers")
    void writesAroundEveryPartNeitherRestartTheCutoverNorAreRefused(IntFunction<MailboxRequest.Builder> user)
            throws IOException {
        shard.deliverMany(2000, "Junk");
        shard.deliverMany(5, "Work0");

        Run run = runCommit(SMALL_PART_CHANGE_COUNT, step -> shard.write(user.apply(step)));

        assertThat(run.refusedWrites()).isFalse();
        assertThat(run.partCount()).isLessThan(50);
        assertThat(shard.getFolder("INBOX").getMessageCount()).isEqualTo(2006);
    }

    @Test
    void userWhoRewritesMessagesFasterThanTheyAreStagedHasWritesRefused() throws IOException {
        shard.deliverMany(500, "Junk");

        Run run = runCommit(
                SMALL_PART_CHANGE_COUNT,
                step -> shard.write(Requests.storeFlags(
                        select(JUNK, UidSet.ALL), FlagOperation.FLAG_OPERATION_REPLACE, "k" + step)));

        assertThat(run.refusedWrites()).isTrue();
        assertThat(run.partCount()).isLessThan(60);
        assertThat(shard.getFolder("INBOX").getMessageCount()).isEqualTo(501);
    }

    @Test
    void refusalOfWritesDoesNotLastForTheRestOfALargeCutover() throws IOException {
        shard.deliverMany(2560, "Junk");
        // Each write changes one message in each of 4 pages, and a part holds one page.
        IntConsumer user = step -> {
            UidSet.Builder uids = new UidSet.Builder();
            IntStream.range(0, 4).forEach(index -> uids.add(1 + 128L * (step % 20) + 32L * index));
            shard.write(
                    Requests.storeFlags(select(JUNK, uids.build()), FlagOperation.FLAG_OPERATION_REPLACE, "k" + step));
        };

        Run run = runCommit(32, user, 1500);

        assertThat(run.longestRefusalPartCount()).isBetween(1, 40);
        assertThat(shard.getFolder("INBOX").getMessageCount()).isEqualTo(2561);
    }

    @Test
    void userWhoKeepsTakingTheReservedUidsHasWritesRefused() throws IOException {
        shard.deliverMany(500, "Junk");

        Run run = runCommit(SMALL_PART_CHANGE_COUNT, step -> {
            MailboxRequest.Builder request = Requests.append("INBOX", "far" + step);
            request.getAppendBuilder().getImportOptionsBuilder().setUid(300_000 * (step + 1));
            shard.write(request);
        });

        assertThat(run.refusedWrites()).isTrue();
        assertThat(shard.getFolder("Junk").getMessageCount()).isZero();
    }

    @Test
    void renameOfThousandsOfLongFolderNamesIsUndone() throws IOException {
        List<String> names = IntStream.range(0, 5000)
                .mapToObj(index -> "Old/" + index + "x".repeat(1000))
                .toList();
        shard.applyAll(names.stream()
                .map(name -> TestShard.prepare(Requests.createFolder(name)).build())
                .toList());
        shard.applyAll(IntStream.range(0, names.size())
                .mapToObj(index -> TestShard.prepare(Requests.append(names.get(index), "m" + index))
                        .build())
                .toList());
        // One RENAME of all these folders would exceed its limit.
        shard.applyAll(names.stream()
                .map(name -> Requests.renameFolder(name, name.replace("Old", "New")))
                .map(request -> TestShard.prepare(request.setClientAddress(ManualCommit.CANCELLED_CLIENT))
                        .build())
                .toList());
        assertThat(shard.<List<String>>readMailbox(
                        mailbox -> mailbox.getFolders().listDescendantNames("New")))
                .hasSameSizeAs(names);

        Run run = runCommit(DEFAULT_PART_CHANGE_COUNT, step -> shard.write(Requests.createFolder("Folder" + step)));

        assertThat(run.refusedWrites()).isFalse();
        assertThat(shard.<List<String>>readMailbox(
                        mailbox -> mailbox.getFolders().listDescendantNames("Old")))
                .isEqualTo(names.stream().sorted().toList());
        assertThat(shard.<List<String>>readMailbox(
                        mailbox -> mailbox.getFolders().listDescendantNames("New")))
                .isEmpty();
    }

    @Test
    void fewChangesWithManyKeywordsAreStaged() throws IOException {
        shard.deliverMany(100, "Junk");
        String[] keywords = IntStream.range(0, 50)
                .mapToObj(index -> index + "k".repeat(250))
                .toArray(String[]::new);
        for (int uid = 1; uid <= 100; uid++) {
            shard.write(Requests.addFlags(select(JUNK, UidSet.of(uid)), keywords));
        }

        assertThat(runCommit(DEFAULT_PART_CHANGE_COUNT, _ -> {}).partCount()).isGreaterThan(1);
    }

    @Test
    void hundredsOfChangesNeedOnePart() throws IOException {
        shard.deliverMany(1500, "Junk");

        assertThat(runCommit(DEFAULT_PART_CHANGE_COUNT, _ -> {}).partCount()).isEqualTo(1);
    }

    @Test
    void unchangedMailboxCostsThreeRows() {
        shard.deliverMany(10, "INBOX");
        ManualCommit commit = new ManualCommit(shard, "keep;", DEFAULT_PART_CHANGE_COUNT);

        CutoverPart part = commit.buildPart();

        assertThat(part.getRowCount()).isEqualTo(3);
        assertThat(part.getSerializedSize()).isLessThan(100);
        assertThat(commit.applyPart(part)).isEqualTo(PartApplier.Result.COMPLETED);
    }

    @Test
    void writeWithoutAVerbMakesAPartStaleEvenAfterARestart() throws IOException {
        shard.deliverMany(10, "Junk");
        shard.createMailbox("bob@example.org");
        shard.write(Requests.deliver("other").setAddress("bob@example.org"), "INBOX");
        ManualCommit commit = new ManualCommit(shard, "keep;", DEFAULT_PART_CHANGE_COUNT);
        CutoverPart part = commit.buildPart();

        shard.write(Requests.start()
                .setClaimRecent(ClaimRecent.newBuilder().setFolderId(JUNK).setUidNext(5)));

        assertThat(commit.applyPart(part)).isEqualTo(PartApplier.Result.STALE);
        shard.restart();
        assertThat(commit.applyPart(part)).isEqualTo(PartApplier.Result.STALE);
    }

    @Test
    void noticeOutlivesTheEmailsThatItListsAndLeavesNoRow() throws IOException {
        shard.deliverMany(100, "Junk");
        runCommit(10, _ -> {});
        EmailId noticeId = new EmailId(101);
        ByteString expected =
                shard.readMailbox(mailbox -> mailbox.getEmails().readWhole(noticeId, Verification.REQUIRED));

        expungeAndReclaim(UidSet.ofRange(1, shard.getFolder("INBOX").getUidNext() - 2));

        assertThat(shard.<StoredEmail>readMailbox(mailbox -> mailbox.getEmails().find(new EmailId(1))))
                .isNull();
        assertThat(shard.<ByteString>readMailbox(
                        mailbox -> mailbox.getEmails().readWhole(noticeId, Verification.REQUIRED)))
                .isEqualTo(expected);

        expungeAndReclaim(UidSet.ALL);

        assertThat(shard.dumpRows(Family.STATE))
                .as("the head, 2 folders, 6 subscriptions, a keyword and the stage's header")
                .hasSize(11);
    }

    private void expungeAndReclaim(UidSet uids) {
        shard.write(Requests.addFlags(select(INBOX, uids), "\\Deleted"));
        shard.write(Requests.expunge(select(INBOX, uids)));
        long elapsedMs = Duration.ofDays(30).toMillis();
        shard.timeMs += elapsedMs;
        shard.apply(Command.newBuilder()
                .setAdvanceHorizon(
                        AdvanceHorizon.newBuilder().setElapsedMs(elapsedMs).setWindowMs(1)));
        for (RetentionSweep sweep = new RetentionSweep(1); !sweep.isDone(); ) {
            shard.apply(Command.newBuilder()
                    .setReclaim(
                            Reclaim.newBuilder().setWindowMs(1).addAllCandidates(shard.read(sweep::findCandidates))));
        }
    }

    private Run runCommit(int maxInlineChangeCount, IntConsumer user) throws IOException {
        return runCommit(maxInlineChangeCount, user, 500);
    }

    /** The user acts before each part is built, and before it applies unless the leader would hold the writes. */
    private Run runCommit(int maxInlineChangeCount, IntConsumer user, int maxPartCount) throws IOException {
        ManualCommit commit = new ManualCommit(shard, "keep;", maxInlineChangeCount);
        int partCount = 0;
        int step = 0;
        int refusalPartCount = 0;
        int longestRefusalPartCount = 0;
        for (boolean isHeld = false; !commit.isCutOver(); partCount++) {
            assertThat(partCount).isLessThan(maxPartCount);
            boolean mayWrite = !commit.needsExclusiveAccess();
            refusalPartCount = mayWrite ? 0 : refusalPartCount + 1;
            longestRefusalPartCount = Math.max(longestRefusalPartCount, refusalPartCount);
            if (mayWrite) {
                user.accept(step++);
            }
            CutoverPart part = commit.buildPart();
            assertThat(part.getSerializedSize()).isLessThan(MAX_PART_SIZE_BYTES);
            if (mayWrite && !isHeld) {
                user.accept(step++);
            }
            isHeld = commit.applyPart(part) == PartApplier.Result.STALE;
        }
        while (!commit.isFinished()) {
            commit.applyPart(commit.buildPart());
            assertThat(commit.needsExclusiveAccess()).isFalse();
        }
        shard.readMailbox(IndexChecker::check);
        HistoryRecord cutover = shard.listHistory().getLast();
        NoticeChecker.checkNotice(
                shard,
                new EmailId(cutover.getPosition()),
                cutover.getVerb().getCutover().getDiff(),
                new Random(1));
        return new Run(partCount, longestRefusalPartCount);
    }
}
