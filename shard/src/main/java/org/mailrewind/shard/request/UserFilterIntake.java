package org.mailrewind.shard.request;

import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.proto.UserFilterRun;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.shard.filter.FilterChain;
import org.mailrewind.shard.filter.UserProgram;
import org.mailrewind.shard.machine.DuplicateTests;
import org.mailrewind.shard.machine.IncomingEmail;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable;

/** Runs the user's script on a live delivery, and adds the results to its command. */
final class UserFilterIntake {
    private static final int MAX_ERROR_CODE_POINTS = 200;

    private UserFilterIntake() {}

    /** @param command has the site filter's verdict */
    static void runScript(
            MailboxCommand.Builder command,
            StoredMailbox mailbox,
            IncomingEmail email,
            Predicate<String> folderExists,
            long timeMs,
            MemoryBudget.Reservation memory) {
        command.setScriptPosition(new ScriptTable(mailbox).getCurrentPosition());
        try (UserProgram program =
                FilterChain.reachesUser(command.getVerdict()) ? UserProgram.loadCurrent(mailbox) : null) {
            if (program != null) {
                runProgram(program, command, mailbox, email, folderExists, timeMs, memory);
            }
        }
    }

    private static void runProgram(
            UserProgram program,
            MailboxCommand.Builder command,
            StoredMailbox mailbox,
            IncomingEmail email,
            Predicate<String> folderExists,
            long timeMs,
            MemoryBudget.Reservation memory) {
        Verdict siteVerdict = command.getVerdict();
        DeliverEmail deliver = command.getRequest().getDeliver();
        DuplicateTests duplicates = new DuplicateTests(new TrackedIdTable(mailbox)::findTimeMs, timeMs);
        FilterChain.Result result = FilterChain.evaluateDelivery(
                siteVerdict,
                program,
                new FilterChain.Input(
                        command.getRequest().getAddress(),
                        deliver.getEnvelope(),
                        IncomingEmail.getSizeBytes(deliver.getContent()),
                        timeMs,
                        ByteBuffer.wrap(email.getHeader()),
                        email.openSource(),
                        folderExists,
                        duplicates),
                memory);
        int[] error = result.error().codePoints().limit(MAX_ERROR_CODE_POINTS).toArray();
        UserFilterRun.Builder run = UserFilterRun.newBuilder()
                .setTimeMs(program.mayReadTime() ? timeMs : 0)
                .setReadsMailbox(program.readsMailbox())
                .addAllTrackedIdHashes(duplicates.getTrackedHashes())
                .addAllActions(result.listActions())
                .setError(new String(error, 0, error.length));
        if (!siteVerdict.equals(Deliveries.KEEP)) {
            run.setSiteVerdict(siteVerdict);
        }
        command.setVerdict(result.verdict())
                .setUserFilter(run)
                .addAllOutgoingMail(result.outgoingMail())
                .addAllTrackedIdHashes(duplicates.getTrackedHashes())
                .addAllDuplicateTests(duplicates.getTests());
    }
}
