package org.mailrewind.bench.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.mailrewind.bench.expected.ExpectedMailbox;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.Email;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.Flag;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.report.LatencyRecorder.CommandType;
import org.mailrewind.bench.session.ImapConnection.Response;
import org.mailrewind.bench.session.ImapSession;
import org.mailrewind.bench.session.MailboxSession.BodyResult;
import org.mailrewind.bench.session.MailboxSession.Listed;

/**
 * The only user of an INBOX that gets no new mail. 80% of the commands read, and the others change a flag. A wrong answer
 * is reported to the mailbox's record. Not thread-safe.
 */
final class ReadingUser {
    private static final int FLAG_PAGE_MESSAGE_COUNT = 50;
    private static final int HEADER_PAGE_MESSAGE_COUNT = 10;
    private static final String HEADER_ITEMS =
            "FLAGS RFC822.SIZE BODY.PEEK[HEADER.FIELDS (From Subject Date " + Email.INDEX_FIELD + ")]";

    /** @param fromField the From header field, in lower case */
    private record Message(int uid, int index, String fromField) {}

    private final MailboxRecord mailbox;
    private final ExpectedMailbox expected;
    private final ImapSession session;
    private final EmailGenerator emails;
    private final RandomGenerator random;
    private final List<Message> messages = new ArrayList<>();

    ReadingUser(MailboxRecord mailbox, ImapSession session, EmailGenerator emails, RandomGenerator random) {
        this.mailbox = mailbox;
        this.expected = mailbox.expected();
        this.session = session;
        this.emails = emails;
        this.random = random;
    }

    void runCommand() throws IOException {
        if (messages.isEmpty()) {
            listInbox();
        }
        int percentile = random.nextInt(100);
        Message message = messages.get(random.nextInt(messages.size()));
        if (percentile < 20) {
            executeRead("NOOP");
        } else if (percentile < 30) {
            selectInbox();
        } else if (percentile < 45) {
            fetchNewest(FLAG_PAGE_MESSAGE_COUNT, false);
        } else if (percentile < 60) {
            fetchNewest(HEADER_PAGE_MESSAGE_COUNT, true);
        } else if (percentile < 75) {
            readBody(message);
        } else if (percentile < 79) {
            searchInbox("UNSEEN", candidate -> (getFlags(candidate) & Flag.SEEN.getBit()) == 0);
        } else if (percentile < 80) {
            String sender = message.fromField().replaceAll("(?s).*<|>.*", "");
            searchInbox(
                    "FROM \"" + sender + '"', candidate -> candidate.fromField().contains(sender));
        } else {
            toggleFlag(message, percentile < 90 ? Flag.SEEN : Flag.FLAGGED);
        }
    }

    private void listInbox() throws IOException {
        for (Response response : fetchFrom(1, "BODY.PEEK[HEADER.FIELDS (From " + Email.INDEX_FIELD + ")]")) {
            Listed listed = ImapSession.parseListed(response);
            String fields = new String(response.literal(), ISO_8859_1).toLowerCase(Locale.ROOT);
            messages.add(new Message(listed.uid(), expected.findKey(listed.key()), fields));
        }
    }

    private void selectInbox() throws IOException {
        String exists = "* " + messages.size() + " EXISTS";
        checkAnswer(
                "SELECT",
                executeRead("SELECT INBOX").stream()
                        .anyMatch(response -> response.text().equals(exists)));
    }

    private void fetchNewest(int count, boolean withHeaders) throws IOException {
        List<Message> newest = messages.subList(Math.max(0, messages.size() - count), messages.size());
        List<Response> responses = fetchFrom(newest.getFirst().uid(), withHeaders ? HEADER_ITEMS : "FLAGS");
        boolean correct = responses.size() == newest.size();
        for (int index = 0; correct && index < newest.size(); index++) {
            Message message = newest.get(index);
            Listed listed = ImapSession.parseListed(responses.get(index));
            correct = listed.uid() == message.uid()
                    && listed.flags() == getFlags(message)
                    && (!withHeaders || listed.key() == expected.getKey(message.index()));
        }
        checkAnswer("FETCH of the newest messages", correct);
    }

    private List<Response> fetchFrom(int firstUid, String items) throws IOException {
        return executeRead("UID FETCH " + firstUid + ":* (" + items + ")").stream()
                .filter(response -> response.text().contains(" FETCH ("))
                .toList();
    }

    private void readBody(Message message) throws IOException {
        int index = message.index();
        BodyResult result = session.readBody(
                Folder.INBOX,
                message.uid(),
                () -> emails.generate(mailbox.index(), expected.getKey(index), expected.getKind(index))
                        .content());
        checkAnswer("FETCH of a body", result == BodyResult.INTACT);
    }

    private void searchInbox(String key, Predicate<Message> matches) throws IOException {
        StringBuilder result = new StringBuilder("* SEARCH");
        messages.stream().filter(matches).forEach(message -> result.append(' ').append(message.uid()));
        String command = "UID SEARCH " + key;
        checkAnswer(
                command,
                executeRead(command).stream()
                        .anyMatch(response -> response.text().contentEquals(result)));
    }

    private void toggleFlag(Message message, Flag flag) throws IOException {
        boolean add = (getFlags(message) & flag.getBit()) == 0;
        session.storeFlag(Folder.INBOX, new int[] {message.uid()}, flag, add);
        expected.apply(
                message.index(),
                state -> add ? state.addFlag(Folder.INBOX, flag) : state.removeFlag(Folder.INBOX, flag));
    }

    private int getFlags(Message message) {
        return expected.getState(message.index()).getLive().flags();
    }

    private List<Response> executeRead(String command) throws IOException {
        return session.execute(CommandType.READ, Folder.INBOX.getImapName(), command);
    }

    private void checkAnswer(String command, boolean correct) {
        if (!correct) {
            expected.reportViolation("the answer to " + command + " differs from the expected INBOX");
        }
    }
}
