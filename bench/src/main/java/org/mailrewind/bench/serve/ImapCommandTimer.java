package org.mailrewind.bench.serve;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mailrewind.bench.session.ImapConnection;
import org.mailrewind.bench.session.ImapConnection.Response;
import org.mailrewind.bench.session.ImapHandshakes;

/** Times the IMAP commands on an INBOX that has the UIDs 1 to {@code messageCount}, and leaves its size unchanged. */
final class ImapCommandTimer {
    private static final Pattern HIGHEST_MODSEQ = Pattern.compile("HIGHESTMODSEQ (\\d+)");
    private static final Pattern UID_VALIDITY = Pattern.compile("UIDVALIDITY (\\d+)");
    private static final Pattern NEW_UID = Pattern.compile("\\[(?:APPENDUID \\d+|COPYUID \\d+ \\d+) (\\d+)]");
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(10);
    private static final String EMAIL = "From: sender@bench.example\r\nSubject: Appended\r\n\r\nText\r\n";

    private final ImapConnection connection;
    private final Sampler sampler;
    private final int messageCount;

    private ImapCommandTimer(ImapConnection connection, Sampler sampler, int messageCount) {
        this.connection = connection;
        this.sampler = sampler;
        this.messageCount = messageCount;
    }

    static void measure(InetSocketAddress server, String address, int messageCount, Sampler sampler)
            throws IOException {
        sampler.repeat(() -> sampler.time("Connect, LOGIN, LOGOUT", () -> {
            try (ImapConnection connection = new ImapConnection(server, null, address)) {
                connection.executeLogout();
            }
        }));
        sampler.repeat(() ->
                sampler.time("Connect, AUTHENTICATE, LOGOUT", () -> ImapHandshakes.authenticatePlain(server, address)));
        try (ImapConnection connection = new ImapConnection(server, null, address)) {
            connection.setReadTimeout(READ_TIMEOUT);
            ImapCommandTimer timer = new ImapCommandTimer(connection, sampler, messageCount);
            timer.measureMailboxCommands();
            timer.measureMessageReads();
            timer.measureMessageWrites();
            timer.measureWholeFolderCommands();
        }
    }

    private void measureMailboxCommands() throws IOException {
        for (String command : List.of(
                "CAPABILITY",
                "ID NIL",
                "NAMESPACE",
                "ENABLE QRESYNC",
                "LIST \"\" *",
                "LSUB \"\" *",
                "GETQUOTA \"\"",
                "GETQUOTAROOT INBOX")) {
            repeat(command, command);
        }
        sampler.repeat(() -> sampler.time(
                "SETQUOTA, refused", () -> connection.executeRefused("SETQUOTA \"\" (STORAGE 1)", "NOPERM")));
        repeat("STATUS", "STATUS INBOX (MESSAGES UNSEEN UIDNEXT SIZE HIGHESTMODSEQ)");
        repeat("LIST with STATUS", "LIST \"\" * RETURN (STATUS (MESSAGES UNSEEN))");
        sampler.repeat(() -> {
            time("CREATE", "CREATE First");
            time("SUBSCRIBE", "SUBSCRIBE First");
            time("UNSUBSCRIBE", "UNSUBSCRIBE First");
            time("RENAME, empty folder", "RENAME First Second");
            time("DELETE, empty folder", "DELETE Second");
        });
        sampler.repeat(() -> {
            time("EXAMINE", "EXAMINE INBOX");
            time("UNSELECT", "UNSELECT");
            time("SELECT", "SELECT INBOX");
            time("CLOSE", "CLOSE");
        });
        List<Response> selected = connection.execute("SELECT INBOX");
        String state = findGroup(UID_VALIDITY, selected) + " " + findGroup(HIGHEST_MODSEQ, selected);
        repeat("SELECT with QRESYNC", "SELECT INBOX (QRESYNC (" + state + "))");
    }

    private void measureMessageReads() throws IOException {
        int uid = messageCount / 2;
        repeat("NOOP", "NOOP");
        repeat("CHECK", "CHECK");
        sampler.repeat(() -> sampler.time("IDLE, DONE", () -> {
            connection.startIdle();
            connection.endIdle();
        }));
        repeat("FETCH n FLAGS", "FETCH " + uid + " FLAGS");
        repeat("UID FETCH n (ENVELOPE BODYSTRUCTURE)", "UID FETCH " + uid + " (ENVELOPE BODYSTRUCTURE)");
        repeat("UID FETCH n BODY.PEEK[]", "UID FETCH " + uid + " BODY.PEEK[]");
        repeat("FETCH newest 50 ENVELOPE", "FETCH " + (messageCount - 49) + ":* ENVELOPE");
        repeat("UID SEARCH UID n", "UID SEARCH UID " + uid);
    }

    private void measureMessageWrites() throws IOException {
        int uid = messageCount / 2;
        sampler.repeat(() -> {
            String modseq = findGroup(HIGHEST_MODSEQ, connection.execute("STATUS INBOX (HIGHESTMODSEQ)"));
            time("UID STORE n", "UID STORE " + uid + " +FLAGS (\\Flagged)");
            time("STORE n", "STORE " + uid + " -FLAGS (\\Flagged)");
            time("UID FETCH 1:* CHANGEDSINCE, 1 change", "UID FETCH 1:* FLAGS (CHANGEDSINCE " + modseq + ")");
        });
        String append = "APPEND INBOX {" + EMAIL.getBytes(US_ASCII).length + "+}\r\n" + EMAIL;
        sampler.repeat(() -> {
            String appended = findGroup(NEW_UID, time("APPEND", append));
            String copy = findGroup(NEW_UID, time("UID COPY n", "UID COPY " + uid + " INBOX"));
            time("UID MOVE n", "UID MOVE " + appended + " Trash");
            connection.execute("UID STORE " + copy + " +FLAGS (\\Deleted)");
            time("UID EXPUNGE n", "UID EXPUNGE " + copy);
        });
        sampler.repeat(() -> {
            connection.execute("UID STORE " + findGroup(NEW_UID, connection.execute(append)) + " +FLAGS (\\Deleted)");
            time("EXPUNGE, 1 message", "EXPUNGE");
        });
    }

    private void measureWholeFolderCommands() throws IOException {
        for (String key : List.of("ALL", "UNSEEN", "DELETED", "FLAGGED", "SUBJECT absent", "BODY absent")) {
            repeat("SEARCH " + key + ", count", "UID SEARCH RETURN (COUNT) " + key);
        }
        time("UID FETCH 1:* FLAGS, first", "UID FETCH 1:* FLAGS");
        repeat("UID FETCH 1:* FLAGS, again", "UID FETCH 1:* FLAGS");
        repeat("SEARCH UNSEEN, UIDs", "UID SEARCH RETURN (ALL) UNSEEN");
        sampler.repeat(() -> {
            time("UID STORE 1:*", "UID STORE 1:* +FLAGS.SILENT (\\Seen)");
            time("UID STORE 1:*", "UID STORE 1:* -FLAGS.SILENT (\\Seen)");
        });
        sampler.repeat(() -> {
            connection.execute("CREATE First");
            time("UID COPY 1:*", "UID COPY 1:* First");
            time("RENAME, full folder", "RENAME First Second");
            time("DELETE, full folder", "DELETE Second");
        });
    }

    private void repeat(String name, String command) throws IOException {
        sampler.repeat(() -> time(name, command));
    }

    private List<Response> time(String name, String command) throws IOException {
        List<Response> responses = new ArrayList<>();
        sampler.time(name, () -> responses.addAll(connection.execute(command)));
        return responses;
    }

    private static String findGroup(Pattern pattern, List<Response> responses) throws ProtocolException {
        for (Response response : responses) {
            Matcher matcher = pattern.matcher(response.text());
            if (matcher.find()) {
                return matcher.group(1);
            }
        }
        throw new ProtocolException(
                "No response up to `" + responses.getLast().text() + "` matches the pattern " + pattern);
    }
}
