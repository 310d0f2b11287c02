package org.mailrewind.imap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.mailrewind.model.MemoryBudget;

/** It uses a mailbox's whole share of the process's memory budget. */
@Isolated
class CommandMemoryTest {
    private static final String LONG_COMMAND = "t CREATE {1040000}";

    @AutoClose
    private final TestServer server = new TestServer();

    /** Each of these UIDs needs its own container in a bitmap. */
    @Test
    void deletionMarksOfAbsentUidsAreReserved() throws IOException {
        String uids = LongStream.range(0, 50_000)
                .mapToObj(index -> Long.toString((index << 16) + 1))
                .collect(Collectors.joining(","));
        try (TestClient client = server.logIn(server.createMailbox())) {
            client.appendMessages("INBOX", 1);
            client.run("SELECT INBOX");

            client.run("UID STORE " + uids + " +FLAGS (\\Deleted)");
            client.run("NOOP");

            assertThat(MemoryBudget.PROCESS.getReservedBytes()).isGreaterThan(50_000 * 48);
        }
    }

    @Test
    void searchReservesMemoryForTheModseqsOfItsMatches() throws IOException {
        String address = server.createMailbox();
        List<MemoryBudget.Reservation> reservations = new ArrayList<>();
        try (TestClient client = server.logIn(address)) {
            client.appendMessages("INBOX", 1);
            client.run("SELECT INBOX");
            for (int round = 0; round < 11; round++) {
                client.run("COPY 1:* INBOX");
            }
            for (long sizeBytes = MemoryBudget.PROCESS.getCapacityBytes(); sizeBytes > 1024; ) {
                reservations.add(MemoryBudget.PROCESS.openReservation(address));
                sizeBytes /= reservations.getLast().tryGrow(sizeBytes) ? 1 : 2;
            }
            client.run("SEARCH RETURN (COUNT) LARGER 1");
            client.run("SEARCH RETURN (COUNT) 1:10 MODSEQ 1");

            client.sendLine("t SEARCH RETURN (COUNT) MODSEQ 1");

            String reply;
            do {
                reply = client.readLine();
            } while (reply.startsWith("*"));
            assertThat(reply).startsWith("t NO [UNAVAILABLE]");
        } finally {
            reservations.forEach(MemoryBudget.Reservation::close);
        }
    }

    @Test
    void unfinishedCommandsOfOneMailboxLeaveMemoryForAnother() throws IOException {
        String address = server.createMailbox();
        List<TestClient> clients = new ArrayList<>();
        try (TestClient otherUser = server.logIn(server.createMailbox())) {
            String reply;
            do {
                clients.add(server.logIn(address));
                clients.getLast().sendLine(LONG_COMMAND);
                reply = clients.getLast().readLine();
            } while (reply.startsWith("+"));
            assertThat(reply).startsWith("* BYE [UNAVAILABLE]");

            otherUser.sendLine(LONG_COMMAND);

            assertThat(otherUser.readLine()).startsWith("+");
        } finally {
            for (TestClient client : clients) {
                client.close();
            }
        }
    }
}
