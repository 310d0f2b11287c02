package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.addFlags;
import static org.mailrewind.shard.machine.Requests.move;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.TestShard.JUNK;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.shard.undo.worker.CutoverBuilder;
import org.mailrewind.store.cutover.EncodedPart;
import org.mailrewind.store.cutover.PartApplier;
import org.mailrewind.store.cutover.PartBuilder;

/** Undos 4 and 5 are open together, and undo 5 cuts the mailbox over first. */
class CutoverOrderTest extends ShardFixture {
    private static final long FIRST_OPEN_UNDO = 4;

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void lowerUndoAppliesOnceAfterAHigherOne(int maxDirectChangeCount) throws IOException {
        shard.deliverMany(1, "Junk");
        cutOver(5, createMove("Junk", "Archive"), maxDirectChangeCount);
        shard.restart();
        assertThat(isFinished(4)).isFalse();

        EncodedPart firstPart = createMove("Archive", "Sent")
                .buildNextPart(shard, 4, new PartBuilder(maxDirectChangeCount, FIRST_OPEN_UNDO));
        cutOver(4, createMove("Archive", "Sent"), maxDirectChangeCount);
        PartApplier.Result repeated =
                shard.transact(transaction -> transaction.applyPart(TestShard.MAILBOX, 4, firstPart.data()));

        assertThat(repeated).isEqualTo(PartApplier.Result.SETTLED);
        assertThat(shard.listMessages("Sent")).hasSize(1);
        assertThat(List.of(isFinished(4), isFinished(5), isFinished(6))).containsExactly(true, true, false);
    }

    @Test
    void uidsThatEitherCutoverRetiredAreForwarded() {
        shard.deliverMany(1, "Junk");
        cutOver(5, createMove("Junk", "Archive"), 100);
        cutOver(4, createMove("Archive", "Sent"), 100);

        shard.write(addFlags(select(JUNK, UidSet.of(1)), "first"));
        shard.write(addFlags(selectFirst("Archive"), "second", "\\Deleted"));

        assertThat(Flags.toNames(shard.listMessages("Sent").getFirst().flags())).containsExactly("first", "second");
        assertThat(shard.listHistory().getLast().getVerb().getFollowUp().getUndo())
                .isEqualTo(4);
    }

    @Test
    void laterCutoverOfALowerUndoDoesNotReviveAnEndedRedirect() {
        shard.deliverMany(1, "Junk");
        cutOver(5, createMove("Junk", "Archive"), 100);
        shard.write(move(selectFirst("Archive"), "Drafts"));
        cutOver(4, createMove("Drafts", "Sent"), 100);

        shard.write(addFlags(select(JUNK, UidSet.of(1)), "first"));

        assertThat(shard.listMessages("Sent").getFirst().flags()).isEqualTo(Flags.NONE);
    }

    @Test
    void stageStartsAgainAfterAnotherUndosCutover() {
        shard.deliverMany(40, "Junk");
        shard.deliverMany(1, "Drafts");
        FixedDiff staged = createMove("Junk", "Archive");
        PartBuilder builder = new PartBuilder(0, FIRST_OPEN_UNDO);
        assertThat(staged.applyNextPart(shard, 4, builder)).isEqualTo(PartApplier.Result.INCOMPLETE);

        cutOver(5, createMove("Drafts", "Sent"), 100);
        while (!isFinished(4)) {
            staged.applyNextPart(shard, 4, builder);
        }

        assertThat(isFinished(5)).isTrue();
        assertThat(shard.listMessages("Archive")).hasSize(40);
        assertThat(shard.readMailbox(IndexChecker::check).size()).isEqualTo(43);
    }

    private Selection.Builder selectFirst(String folder) {
        return select(shard.getFolder(folder).getId(), UidSet.of(1));
    }

    private FixedDiff createMove(String source, String destination) {
        MailboxDiff.Builder diff = MailboxDiff.newBuilder();
        shard.listMessages(source).forEach(message -> diff.addChanges(TestShard.describeMove(message, destination)));
        return new FixedDiff(diff.build());
    }

    private void cutOver(long undo, FixedDiff diff, int maxDirectChangeCount) {
        PartBuilder builder = new PartBuilder(maxDirectChangeCount, FIRST_OPEN_UNDO);
        while (!isFinished(undo)) {
            diff.applyNextPart(shard, undo, builder);
        }
    }

    private boolean isFinished(long undo) {
        return shard.readMailbox(mailbox -> CutoverBuilder.isFinished(mailbox, undo));
    }
}
