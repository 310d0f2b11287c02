package org.mailrewind.systemtests.undo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;
import org.mailrewind.systemtests.reference.Placement;
import org.mailrewind.systemtests.reference.Verb;
import org.mailrewind.systemtests.undo.ImapUser.Message;

/**
 * One mailbox's random SMTP and IMAP traffic, and the record of what the server acknowledged. It writes to the UIDs of
 * its last listing, which a cutover makes stale. It makes no copies, so an email id identifies a message.
 */
final class CycleUser implements AutoCloseable {
    static final int CATEGORY_COUNT = 4;
    static final List<String> FOLDERS = List.of("INBOX", "Junk", "Trash", "Archive");

    private static final Pattern ACCEPTED_ID = Pattern.compile("ccepted as M(\\p{XDigit}+)");
    private static final int MAX_ATTEMPT_COUNT = 20;

    /** @param acknowledged false if the connection closed before the response, so that it may or may not have applied */
    record Write(Verb verb, long emailId, String observedFolder, long uid, boolean acknowledged) {}

    final String address;
    final Queue<Write> writes = new ArrayDeque<>();
    final Map<Long, Integer> deliveredCategories = new HashMap<>();

    private final TestCluster cluster;
    private final int frontendIndex;
    private final Random random;
    private final Map<Long, Message> knownMessages = new TreeMap<>();
    private ImapUser imap;

    CycleUser(TestCluster cluster, String address, int index) throws IOException {
        this.cluster = cluster;
        this.address = address;
        frontendIndex = index % 2;
        random = new Random(index);
        imap = new ImapUser(cluster.openImap(address, frontendIndex));
    }

    void runAction() throws IOException {
        int choice = random.nextInt(10);
        if (choice < 3) {
            deliverEmail();
            return;
        }
        try {
            if (choice < 5 || knownMessages.isEmpty()) {
                rememberMessages(imap.listMessages(pickOne(FOLDERS)));
            } else {
                writeToMessage(pickOne(List.copyOf(knownMessages.values())));
            }
        } catch (ImapUser.UnavailableException _) {
            imap.close();
            imap = new ImapUser(cluster.openImap(address, frontendIndex));
        }
    }

    /** Lists the whole mailbox, after which no known UID is stale. */
    List<Message> listAllMessages() throws IOException {
        List<Message> messages = imap.listAllMessages();
        knownMessages.clear();
        rememberMessages(messages);
        return messages;
    }

    private void rememberMessages(List<Message> messages) {
        messages.stream().filter(message -> !message.isNotice()).forEach(m -> knownMessages.put(m.emailId(), m));
    }

    /** Sends the same bytes until they are accepted, as a mail server does, and sometimes once more. */
    private void deliverEmail() throws IOException {
        int category = random.nextInt(CATEGORY_COUNT);
        String email = "X-Category: " + category + "\r\n" + Emails.build(address, "mail");
        int remainingCount = random.nextInt(8) == 0 ? 2 : 1;
        List<String> replies = new ArrayList<>();
        while (remainingCount > 0) {
            assertThat(replies).hasSizeLessThan(MAX_ATTEMPT_COUNT);
            try (Transcript smtp = new Transcript(cluster.getAddress("smtp", frontendIndex))) {
                smtp.readLine();
                smtp.exchangeSmtp("EHLO client.example.org");
                smtp.exchangeSmtp("MAIL FROM:<" + Emails.SENDER + ">");
                smtp.exchangeSmtp("RCPT TO:<" + address + ">");
                String reply = smtp.exchangeSmtp("DATA");
                replies.add(reply.startsWith("354") ? smtp.exchangeSmtp(email + ".") : reply);
            } catch (IOException e) {
                replies.add(e.toString());
            }
            if (replies.getLast().startsWith("250")) {
                deliveredCategories.put(
                        Long.parseLong(ImapUser.findGroup(ACCEPTED_ID, replies.getLast()), 16), category);
                remainingCount--;
            }
        }
    }

    private void writeToMessage(Message message) throws IOException {
        imap.runCommands("SELECT " + message.folder());
        switch (random.nextInt(6)) {
            case 0 -> storeFlag(message, Verb.FlagOperation.ADD, pickOne(List.of("\\Flagged", "$Todo")), false);
            case 1 -> storeFlag(message, Verb.FlagOperation.REMOVE, pickOne(List.of("\\Seen", "$Todo")), false);
            case 2 -> {
                List<String> response = imap.runCommand("UID FETCH " + message.uid() + " BODY.PEEK[]");
                storeFlag(
                        message,
                        Verb.FlagOperation.ADD,
                        "\\Seen",
                        response.stream().anyMatch(line -> line.contains("BODY[] {")));
            }
            case 3 -> {
                String destination = pickOne(FOLDERS);
                knownMessages.remove(message.emailId());
                sendWrite(message, new Verb.Move(destination), "UID MOVE " + message.uid() + " " + destination);
            }
            default -> {
                knownMessages.remove(message.emailId());
                storeFlag(message, Verb.FlagOperation.ADD, "\\Deleted", false);
                sendWrite(message, new Verb.Expunge(), "UID EXPUNGE " + message.uid());
            }
        }
    }

    private void storeFlag(Message message, Verb.FlagOperation operation, String flag, boolean bodyFetched)
            throws IOException {
        String sign = operation == Verb.FlagOperation.ADD ? "+" : "-";
        sendWrite(
                message,
                new Verb.SetFlags(operation, Placement.normalizeFlags(Set.of(flag)), bodyFetched),
                "UID STORE " + message.uid() + " " + sign + "FLAGS.SILENT (" + flag + ")");
    }

    private void sendWrite(Message message, Verb verb, String command) throws IOException {
        boolean acknowledged = false;
        try {
            imap.runCommands(command);
            acknowledged = true;
        } finally {
            writes.add(new Write(verb, message.emailId(), message.folder(), message.uid(), acknowledged));
        }
    }

    private <T> T pickOne(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    @Override
    public void close() throws IOException {
        imap.close();
    }
}
