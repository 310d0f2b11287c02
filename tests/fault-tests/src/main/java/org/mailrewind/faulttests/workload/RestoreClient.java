package org.mailrewind.faulttests.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.EmailKind;

/** The only client of one mailbox. It fills and deletes one folder after another, has each restored, and compares the result. */
final class RestoreClient {
    private static final int MIN_FEATURE_LEVEL = 4;
    private static final int EMAIL_COUNT = 3;

    private final String address;
    private final AdminClient admin;
    private final List<Frontend> frontends;
    private final Random random;
    private final Map<String, List<String>> expectedByFolder = new LinkedHashMap<>();
    private int folderCounter;

    RestoreClient(String address, AdminClient admin, List<Frontend> frontends, Random random) {
        this.address = address;
        this.admin = admin;
        this.frontends = frontends;
        this.random = random;
    }

    void performAction() {
        String folder = "Deleted" + ++folderCounter;
        if (admin.getFeatureLevel() < MIN_FEATURE_LEVEL || !fillAndDeleteFolder(folder)) {
            return;
        }
        restoreFolder(folder, EMAIL_COUNT);
        checkFolder(folder);
        restoreFolder(folder, 0);
    }

    /** Checks that no later fault or undo has changed a restored folder. */
    void checkAllFolders() {
        expectedByFolder.keySet().forEach(this::checkFolder);
    }

    /** Returns false if a command failed. Its outcome may be unknown, so the folder is never used again. */
    private boolean fillAndDeleteFolder(String folder) {
        try (ImapClient session = openSession()) {
            sendCommand(session, "CREATE " + folder);
            for (int index = 0; index < EMAIL_COUNT; index++) {
                String content = TestEmail.generate(folder + "-" + index, EmailKind.STABLE, random)
                        .format();
                sendCommand(
                        session,
                        "APPEND " + folder + " (keyword" + index + ") {" + content.length() + "+}\r\n" + content);
            }
            List<String> expected = describeMessages(session, folder);
            sendCommand(session, "UNSELECT");
            sendCommand(session, "DELETE " + folder);
            expectedByFolder.put(folder, expected);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void restoreFolder(String folder, int expectedCount) {
        JsonNode started = admin.post("/mailboxes/" + address + "/restores", Map.of("folder", folder));
        JsonNode operation = admin.get("/operations/" + admin.awaitOperation(started));
        if (operation.hasNonNull("error")
                || operation.required("messages_restored").asInt() != expectedCount) {
            throw new ViolationException(
                    Promise.RESTORE_IS_EXACT, "a restore of " + expectedCount + " messages ended as " + operation);
        }
    }

    private void checkFolder(String folder) {
        Waits.waitUntil("a listing of " + folder + " in " + address, () -> {
            try (ImapClient session = openSession()) {
                List<String> actual = describeMessages(session, folder);
                if (!actual.equals(expectedByFolder.get(folder))) {
                    throw new ViolationException(
                            Promise.RESTORE_IS_EXACT,
                            folder + " in " + address + " has " + actual + " instead of "
                                    + expectedByFolder.get(folder));
                }
                return true;
            }
        });
    }

    private static List<String> describeMessages(ImapClient session, String folder) throws IOException {
        return session.listFolder(folder, true, true, false).messages().stream()
                .map(message -> message.emailId() + " " + message.subject() + " " + new TreeSet<>(message.flags()) + " "
                        + message.bodyChecksum())
                .toList();
    }

    private static void sendCommand(ImapClient session, String command) throws IOException {
        ImapClient.Reply reply = session.execute(command);
        if (!reply.isOk()) {
            throw new IOException(reply.status());
        }
    }

    private ImapClient openSession() throws IOException {
        return new ImapClient(frontends.get(random.nextInt(frontends.size())), address, null);
    }
}
