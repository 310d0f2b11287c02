package org.mailrewind.imap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.UnavailableException;

/** Large commands apply once to each message, and a COPY to all or none. INBOX holds the UIDs 1 to 2048. */
class AtomicCopyTest {
    @AutoClose
    private static final TestServer SERVER = new TestServer();

    /** After {@link #retireAllUids}, these 2,048 ranges name 1,024 messages twice each. */
    private static final UidSet ODD_UIDS =
            UidSet.of(LongStream.range(0, 2048).map(index -> 2 * index + 1).toArray());

    private final String address = SERVER.createMailbox();

    @AutoClose
    private TestClient client;

    @AutoClose
    private TestClient other;

    @BeforeEach
    void fillInbox() throws IOException {
        client = SERVER.logIn(address);
        other = SERVER.logIn(address);
        client.appendMessages("INBOX", 1);
        client.run("SELECT INBOX");
        for (int index = 0; index < 11; index++) {
            client.run("COPY 1:* INBOX");
        }
    }

    @AfterEach
    void resetServer() {
        SERVER.isUndoActive = false;
        SERVER.runBefore(_ -> false, () -> {});
    }

    @Test
    void interruptedCopyLeavesNothingAndItsRetryCopiesOnce() throws IOException {
        SERVER.failRequests(
                request -> request.getCopy().getSelection().getResumed() || request.hasDiscardCopy(),
                new UnavailableException("the shard is unreachable", true));
        client.sendLine("t COPY 1:* Archive");
        assertThat(client.readLine()).startsWith("* BYE [UNAVAILABLE]");
        assertThat(countMessages("Archive")).isZero();

        resetServer();
        other.run("SELECT INBOX");
        assertThat(other.run("COPY 1:* Archive").getLast()).contains(" 1:2048 1:2048]");
        assertThat(countMessages("Archive")).isEqualTo(2048);
    }

    @Test
    void deliveriesToTheDestinationGetLowerUids() throws IOException {
        other.run("SELECT INBOX");
        AtomicInteger deliveryCount = new AtomicInteger();
        SERVER.runBefore(
                request -> request.getCopy().getSelection().getResumed() || request.hasPublishCopy(),
                () -> SERVER.deliver(address, "delivery " + deliveryCount.incrementAndGet()));

        assertThat(client.run("COPY 1:* INBOX").getLast()).contains(" 1:2048 6146:8193]");

        assertThat(deliveryCount).hasValue(6);
        assertThat(other.run("NOOP")).contains("* 4102 EXISTS");
        assertThat(other.run("UID SEARCH RETURN (ALL) ALL").getFirst()).endsWith(" 1:2054,6146:8193");
    }

    @Test
    void copyByUidOmitsASourceThatLeavesAndHasTheLatestFlags() throws IOException {
        runBeforePublication(() -> runCommands("SELECT INBOX", "STORE 1 +FLAGS Red", "MOVE 2 Trash"));

        assertThat(client.run("UID COPY 1:* Archive").getLast()).contains(" 1,3:2048 1,3:2048]");

        assertThat(other.run("SELECT Archive"))
                .contains("* 2047 EXISTS")
                .anyMatch(line -> line.matches("\\* FLAGS .*Red.*"));
        assertThat(other.run("SEARCH KEYWORD Red")).startsWith("* SEARCH 1");
    }

    @Test
    void copyBySequenceNumberIsRefusedIfASourceLeaves() throws IOException {
        runBeforePublication(() -> runCommands("SELECT INBOX", "MOVE 2 Trash"));
        assertThat(client.exchange("COPY 1:* Archive").getLast()).startsWith("t NO [EXPUNGEISSUED]");
        assertThat(countMessages("Archive")).isZero();
    }

    @Test
    void copyThatMustWaitDuringAnUndoIsRefused() throws IOException {
        other.run("SELECT INBOX");
        CompletableFuture<String> reply = new CompletableFuture<>();
        runBeforePublication(() -> {
            SERVER.isUndoActive = true;
            try {
                reply.complete(other.exchange("COPY 1:* Trash").getLast());
            } catch (IOException e) {
                reply.completeExceptionally(e);
            }
        });

        client.run("COPY 1:* Archive");

        assertThat(reply.join()).startsWith("t NO [INUSE]");
        assertThat(countMessages("Trash")).isZero();
    }

    @Test
    void quotaIsCheckedAtThePublication() throws IOException {
        runBeforePublication(() -> SERVER.setQuota(address, 1));
        assertThat(client.exchange("COPY 1:* Archive").getLast()).startsWith("t NO [OVERQUOTA]");
        assertThat(countMessages("Archive")).isZero();
    }

    @Test
    void passwordChangeEndsTheCopyWithNothingCopied() throws IOException {
        runBeforePublication(() -> SERVER.setPassword(address, TestServer.PASSWORD));
        client.sendLine("t COPY 1:* Archive");
        assertThat(client.readLine()).startsWith("* BYE");
        other.close();
        other = SERVER.logIn(address);
        assertThat(countMessages("Archive")).isZero();
    }

    @Test
    void deletionOfTheMailboxEndsTheCopy() throws IOException {
        runBeforePublication(() -> SERVER.deleteMailbox(address));
        client.sendLine("t COPY 1:* Archive");
        assertThat(client.readLine()).startsWith("* BYE");
    }

    @ParameterizedTest
    @CsvSource({"COPY, false", "COPY, true", "MOVE, false", "MOVE, true"})
    void transferOfManyRangesUsesTheLaterUidOfEachMessage(String command, boolean retiresBoth) throws IOException {
        retireAllUids();
        if (retiresBoth) {
            SERVER.cutOver(address, "INBOX", UidSet.ofRange(2049, 4096), "Sent");
        }
        assertThat(client.run("UID " + command + " " + ODD_UIDS + " Archive"))
                .anyMatch(line -> line.contains(" " + ODD_UIDS.startingAt(2049) + " 1:1024]"));
        assertThat(countMessages("Archive")).isEqualTo(1024);
    }

    @Test
    void conditionalStoreOfManyRangesDoesNotConflictWithItself() throws IOException {
        retireAllUids();
        String modseq = other.run("STATUS INBOX (HIGHESTMODSEQ)").getFirst().replaceAll("\\D", "");
        List<String> responses =
                client.run("UID STORE " + ODD_UIDS + " (UNCHANGEDSINCE " + modseq + ") +FLAGS.SILENT Red");
        assertThat(responses.getLast()).doesNotContain("MODIFIED");
    }

    @Test
    void deletionOfManyRangesSkipsNoMessage() throws IOException {
        retireAllUids();
        client.run("UID STORE " + ODD_UIDS + " +FLAGS.SILENT \\Deleted");
        client.run("UID EXPUNGE " + ODD_UIDS);
        assertThat(countMessages("INBOX")).as("no follow-up notice").isEqualTo(1024);
        assertThat(client.run("UID FETCH 1:4096 (UID)"))
                .filteredOn(line -> line.contains(" FETCH "))
                .hasSize(1024);
    }

    @Test
    void fetchOfManyRangesReturnsEachMessageOnce() throws IOException {
        retireAllUids();
        assertThat(client.run("UID FETCH " + ODD_UIDS + " (RFC822.SIZE)"))
                .filteredOn(line -> line.contains("RFC822.SIZE"))
                .hasSize(1024);
    }

    private void retireAllUids() throws IOException {
        SERVER.cutOver(address, "INBOX", UidSet.ofRange(1, 2048), "Sent");
        SERVER.cutOver(address, "Sent", UidSet.ofRange(1, 2048), "INBOX");
        client.run("SELECT INBOX");
    }

    private static void runBeforePublication(Runnable action) {
        AtomicBoolean hasRun = new AtomicBoolean();
        SERVER.runBefore(request -> request.hasPublishCopy() && !hasRun.getAndSet(true), action);
    }

    private void runCommands(String... commands) {
        try {
            for (String command : commands) {
                other.run(command);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private int countMessages(String folder) throws IOException {
        return Integer.parseInt(
                other.run("STATUS " + folder + " (MESSAGES)").getFirst().replaceAll("\\D", ""));
    }
}
