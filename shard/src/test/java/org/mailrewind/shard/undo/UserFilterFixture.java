package org.mailrewind.shard.undo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.outbox.OutboxService;
import org.mailrewind.shard.outbox.RelayOptions;
import org.mailrewind.shard.outbox.TestRelay;
import org.mailrewind.store.OutboxQueue;
import org.mailrewind.store.body.Verification;

/** Adds a user's scripts and a relay. Outgoing mail stays queued unless a test starts the outbox. */
abstract class UserFilterFixture extends UndoFixture {
    static final String USER_EXTENSIONS =
            EXTENSIONS + "require [\"body\", \"imap4flags\", \"include\", \"reject\", \"vacation\"]; ";
    static final String HIJACKER = "203.0.113.9";
    static final String FORWARD = "redirect \"home@example.com\";";

    TestRelay relay;

    @BeforeEach
    void startRelay() throws IOException {
        relay = new TestRelay();
    }

    @AfterEach
    void closeRelay() throws IOException {
        relay.close();
    }

    void activateScript(String commands) {
        call(Requests.putScript("main", USER_EXTENSIONS + commands, true));
    }

    void hijackScript(String commands) {
        call(Requests.putScript("main", USER_EXTENSIONS + commands, true).setClientAddress(HIJACKER));
    }

    static Repair.Builder cancelHijacker() {
        return Repair.newBuilder().addCancelledClients(HIJACKER);
    }

    UndoTotals revertLastUndo() {
        return runUndo(Repair.newBuilder().addRevertedUndos(directive.getUndo()));
    }

    /** Its operation has the id 1. */
    void deleteMailbox() {
        ControlRequest.Builder request = ControlRequest.newBuilder();
        request.getDeleteMailboxBuilder().setAddress(Requests.ADDRESS).setOperationId(1);
        call(request);
    }

    ScriptSet listScripts() {
        return call(Requests.start().setListScripts(true)).getScripts();
    }

    long countQueuedMail() {
        return readMailbox(Requests.ADDRESS, mailbox -> OutboxQueue.readSize(mailbox.rows));
    }

    OutboxService startOutbox(Duration rejectDelay) {
        return shard.startOutbox(new RelayOptions(relay.getAddress(), rejectDelay, Duration.ofMillis(20)));
    }

    /** Empties the outbox, and returns {@code RECIPIENT: SUBJECT} for all mail that the relay has ever accepted. */
    List<String> sendQueuedMail() {
        try (var _ = startOutbox(Duration.ZERO)) {
            waitUntil(() -> countQueuedMail() == 0);
        }
        return relay.acceptedMail.stream()
                .map(mail -> mail.recipient() + ": "
                        + HeaderBlock.of(mail.data().getBytes(UTF_8)).findText("Subject"))
                .sorted()
                .toList();
    }

    /** The mailbox's last verb must be a Cutover with a notice. */
    String readNotice() {
        return readMailbox(
                Requests.ADDRESS,
                mailbox -> mailbox.getEmails()
                        .readWhole(new EmailId(mailbox.getVersion()), Verification.REQUIRED)
                        .toStringUtf8());
    }

    static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("the time beyond the timeout")
                    .isNegative();
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
    }
}
