package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.TestShard.JUNK;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Reclaim;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.RetentionSweep;
import org.mailrewind.store.body.Verification;
import org.mailrewind.store.legacy.GuardAdoption;

/**
 * Continues a log of release 0.3.0 at the latest feature level. Its emails were filed into Junk, and undo 1 repaired that to
 * Bills. By their UID in Junk, the user had: moved 1 to "Old stuff"; copied 2 to Archive and moved it likewise; opened 3 and
 * moved it likewise; left 4; opened 5; and moved 510 others to Many.
 */
class GuardAdoptionTest {
    private static final Path LOG_FILE = Path.of("src/test/resources/log-3/pending-returns.log.gz");
    private static final String TRASH = "Old stuff";

    private TestShard shard;

    @BeforeEach
    void applyReleasedLog(@TempDir Path directory) throws IOException {
        shard = new TestShard(directory, 32 << 20);
        ShardStateMachine.UndoApplier manualApplier = shard.undoApplier;
        try (UndoService undo = new UndoService(UndoOptions.defaults(), new SimpleMeterRegistry())) {
            ReleasedLogTest.applyLog(LOG_FILE, shard, undo);
        }
        shard.undoApplier = manualApplier;
        shard.restart();
        shard.applyAll(List.of());
    }

    @AfterEach
    void closeShard() {
        try {
            shard.readMailbox(IndexChecker::check);
        } finally {
            shard.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pendingReturnsBecomeGuards(boolean isSwept) {
        if (isSwept) {
            runSweep();
        }

        emptyFolder(TRASH);
        assertThat(listSubjects("Bills")).containsExactlyInAnyOrder("untouched", "opened in Junk", "moved");
        emptyFolder("Archive");

        assertThat(listSubjects("Bills")).hasSize(4).contains("copied");
        assertThat(shard.readMailbox(mailbox -> mailbox.getFollowUps(1).listRecords())
                        .size())
                .isEqualTo(2);
    }

    @Test
    void sweepConvertsEveryRowAndHomesThenFollowARename() {
        runSweep();
        shard.write(Requests.renameFolder("Bills", "Paid"));

        assertThat(shard.<Boolean>readMailbox(GuardAdoption::hasUnconvertedRows))
                .isFalse();
        assertThat(shard.listMessages("Many"))
                .hasSize(510)
                .allMatch(message -> message.guard().home().equals("Paid"));
    }

    @Test
    void appendedCopyOfAConvertedMessageJoinsItsFamily() {
        Message source = shard.listMessages(TRASH).getFirst();
        MailboxRequest.Builder append = Requests.append("Sent", "moved");
        append.getAppendBuilder()
                .getContentBuilder()
                .setData(shard.readMailbox(
                        mailbox -> mailbox.getEmails().readWhole(source.emailId(), Verification.REQUIRED)));
        shard.write(Requests.fetch(shard.getFolder(TRASH).getId(), UidSet.of(1), ShownLevel.SHOWN_LEVEL_BODY));
        shard.write(append);

        emptyFolder(TRASH);
        assertThat(listSubjects("Bills")).doesNotContain("moved");
        emptyFolder("Sent");
        assertThat(listSubjects("Bills")).containsOnlyOnce("moved");
    }

    @Test
    void writeToAnOldUidGuardsItsMessageUnlessThatWasOpened() {
        shard.write(Requests.move(Requests.select(JUNK, UidSet.of(4, 5)), "Sent"));
        emptyFolder("Sent");

        assertThat(listSubjects("Bills")).containsExactly("untouched");
    }

    @Test
    void emptyRepairKeepsTheGuards() {
        commitUndo(2, 0);
        emptyFolder(TRASH);

        assertThat(listSubjects("Bills")).containsExactlyInAnyOrder("untouched", "opened in Junk", "moved");
        assertThat(shard.listMessages("Many")).hasSize(510).allMatch(message -> message.guard() != null);
    }

    @Test
    void revertEndsTheGuardsAndItsRevertRestoresTheMail() {
        commitUndo(2, 1);
        runSweep();
        assertThat(shard.listMessages("Many")).hasSize(510).allMatch(message -> message.guard() == null);
        List.of(TRASH, "Archive").forEach(this::emptyFolder);
        assertThat(listSubjects("Bills")).isEmpty();

        commitUndo(3, 2);

        assertThat(listSubjects("Bills")).containsExactlyInAnyOrder("untouched", "opened in Junk", "moved", "copied");
    }

    /** @param revertedUndo zero for an empty repair */
    private void commitUndo(long undo, long revertedUndo) {
        ResolvedRepair.Builder repair = ResolvedRepair.newBuilder().setUndo(undo);
        if (revertedUndo != 0) {
            repair.getRepairBuilder().addRevertedUndos(revertedUndo);
        }
        ManualCommit commit = new ManualCommit(shard, repair, 64);
        while (!commit.isFinished()) {
            commit.applyPart(commit.buildPart());
        }
        shard.execute(transaction -> UndoRows.writeCommitted(
                transaction,
                repair.setCutoverEndPosition(transaction.getReader().getPosition())
                        .build()));
    }

    private void runSweep() {
        long windowMs = Duration.ofDays(7).toMillis();
        RetentionSweep sweep = new RetentionSweep(windowMs);
        while (!sweep.isDone()) {
            shard.apply(Command.newBuilder()
                    .setReclaim(Reclaim.newBuilder()
                            .setWindowMs(windowMs)
                            .addAllCandidates(shard.read(sweep::findCandidates))));
        }
    }

    private void emptyFolder(String name) {
        Selection.Builder all = Requests.select(shard.getFolder(name).getId(), UidSet.ALL);
        shard.write(Requests.addFlags(all, "\\Deleted"));
        shard.write(Requests.expunge(all));
    }

    private List<String> listSubjects(String folder) {
        return shard.readMailbox(mailbox -> mailbox.listMessages(folder).stream()
                .map(message -> HeaderBlock.of(mailbox.getEmails().readHeader(message.emailId()))
                        .findText("Subject"))
                .toList());
    }
}
