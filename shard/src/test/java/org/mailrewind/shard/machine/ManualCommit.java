package org.mailrewind.shard.machine;

import org.mailrewind.model.Address;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.shard.proto.CutoverPart;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.worker.CutoverBuilder;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.cutover.PartApplier;

/** Plays the leader of a commit for the test mailbox, one part at a time. The undo rewinds the whole history. */
final class ManualCommit {
    static final String CANCELLED_CLIENT = "192.0.2.66";

    private final TestShard shard;
    private final int maxInlineChangeCount;
    private final ResolvedRepair repair;
    private CutoverBuilder builder;

    /** The repair also cancels {@link #CANCELLED_CLIENT}. */
    ManualCommit(TestShard shard, String filterSource, int maxInlineChangeCount) {
        this(shard, createRepair(filterSource), maxInlineChangeCount);
    }

    /** Gives {@code repair} the latest rules version. */
    ManualCommit(TestShard shard, ResolvedRepair.Builder repair, int maxInlineChangeCount) {
        this.shard = shard;
        this.maxInlineChangeCount = maxInlineChangeCount;
        this.repair =
                repair.setRulesVersion(RulesVersion.LATEST.getStoredNumber()).build();
        changeLeader();
    }

    private static ResolvedRepair.Builder createRepair(String filterSource) {
        ResolvedRepair.Builder resolved = ResolvedRepair.newBuilder().setUndo(1);
        resolved.getRepairBuilder().setFilterSource(filterSource).addCancelledClients(CANCELLED_CLIENT);
        return resolved;
    }

    /** Forgets everything that the log does not hold. */
    void changeLeader() {
        builder = new CutoverBuilder(
                repair.getUndo(), repair.getUndo(), shard.read(this::createReplayer), maxInlineChangeCount);
    }

    boolean isCutOver() {
        return shard.readMailbox(mailbox -> mailbox.hasAppliedUndo(repair.getUndo()));
    }

    boolean isFinished() {
        return shard.readMailbox(mailbox -> CutoverBuilder.isFinished(mailbox, repair.getUndo()));
    }

    boolean needsExclusiveAccess() {
        return builder.needsExclusiveAccess();
    }

    CutoverPart buildPart() {
        return shard.readMailbox(mailbox -> builder.buildNextPart(mailbox, shard.timeMs, () -> false));
    }

    PartApplier.Result applyPart(CutoverPart part) {
        return shard.transact(
                transaction -> transaction.applyPart(TestShard.MAILBOX, repair.getUndo(), part.getData()));
    }

    /** Returns the whole diff, from a new replay. */
    MailboxDiff computeDiff() {
        return shard.read(view -> createReplayer(view).computeDiff(view.findMailbox(TestShard.MAILBOX)));
    }

    private MailboxReplayer createReplayer(ShardView view) {
        StoredMailbox mailbox = view.findMailbox(TestShard.MAILBOX);
        MailboxReplayer replayer =
                new MailboxReplayer(ShardPlan.createForRepair(view, repair), new Address(Requests.ADDRESS), mailbox);
        replayer.catchUp(mailbox, () -> false);
        return replayer;
    }
}
