package org.mailrewind.systemtests.undo;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import jakarta.mail.MessagingException;
import jakarta.mail.Multipart;
import jakarta.mail.internet.MimeMessage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** An IMAP session that sends exactly the commands that it is given, since a fetch can change an undo's result. */
final class ImapUser implements AutoCloseable {
    private static final Pattern FOLDER = Pattern.compile("\\* LIST \\(.*\\) \"/\" \"?([^\"]+)\"?");
    private static final Pattern UID = Pattern.compile("[( ]UID (\\d+)");
    private static final Pattern EMAIL_ID = Pattern.compile("EMAILID \\(M(\\p{XDigit}+)[_)]");
    private static final Pattern FLAGS = Pattern.compile("FLAGS \\(([^)]*)\\)");
    private static final Pattern SUBJECT = Pattern.compile("ENVELOPE \\((?:NIL|\"[^\"]*\") \"([^\"]*)\"");

    /** {@code flags} ascend and leave out {@code \Recent}. */
    record Message(String folder, long uid, long emailId, String subject, List<String> flags) {
        boolean isNotice() {
            return flags.contains("$UndoNotice");
        }
    }

    /** An undo notice: its text part and its {@code changes.json}. */
    record Notice(String text, JsonNode json) {
        /** Returns records such as {@code moved, kept-seen*} and {@code Work created}. An asterisk is a compensation. */
        List<String> listRecords() {
            Stream<String> changes = json.required("changes")
                    .valueStream()
                    .map(change -> change.required("change").asText() + ", "
                            + change.required("reason").asText()
                            + (change.required("compensation").asBoolean() ? "*" : ""));
            Stream<String> folders = json.required("folders")
                    .valueStream()
                    .map(folder -> folder.required("name").asText() + " "
                            + folder.required("change").asText());
            return Stream.concat(changes, folders).toList();
        }
    }

    /** The server could not reach the shard in time, which a loaded machine can cause. */
    static final class UnavailableException extends IOException {
        private static final long serialVersionUID = 1;

        UnavailableException(String response) {
            super(response);
        }
    }

    final Transcript session;

    ImapUser(Transcript loggedInSession) {
        session = loggedInSession;
    }

    ImapUser(TestCluster cluster, String address) throws IOException {
        this(cluster.openImap(address));
    }

    ImapUser(TestCluster cluster, String address, InetAddress localAddress) throws IOException {
        session = new Transcript(cluster.getAddress("imap", 0), localAddress);
        session.readLine();
        runCommands("LOGIN " + address + " " + TestCluster.PASSWORD);
    }

    /** Requires a tagged OK for each. */
    void runCommands(String... commands) throws IOException {
        for (String command : commands) {
            runCommand(command);
        }
    }

    List<String> runCommand(String command) throws IOException {
        session.sendLine("tag " + command);
        List<String> lines = session.readUntil(line -> line.startsWith("tag ") || line.startsWith("* BYE "));
        if (lines.getLast().contains("[UNAVAILABLE]")) {
            throw new UnavailableException(lines.getLast());
        }
        assertThat(lines.getLast()).as("the response to %s", command).startsWith("tag OK");
        return lines;
    }

    List<String> listFolders() throws IOException {
        return runCommand("LIST \"\" *").stream()
                .map(FOLDER::matcher)
                .filter(Matcher::matches)
                .map(matcher -> matcher.group(1))
                .toList();
    }

    /** Selects the folder, and shows the metadata of all its messages. */
    List<Message> listMessages(String folder) throws IOException {
        runCommands("SELECT \"" + folder + "\"");
        return runCommand("UID FETCH 1:* (FLAGS EMAILID ENVELOPE)").stream()
                .filter(line -> EMAIL_ID.matcher(line).find())
                .map(line -> new Message(
                        folder,
                        Long.parseLong(findGroup(UID, line)),
                        Long.parseLong(findGroup(EMAIL_ID, line), 16),
                        findGroup(SUBJECT, line),
                        Stream.of(findGroup(FLAGS, line).split(" "))
                                .filter(flag -> !flag.isEmpty() && !flag.equals("\\Recent"))
                                .sorted()
                                .toList()))
                .toList();
    }

    List<Message> listAllMessages() throws IOException {
        List<Message> messages = new ArrayList<>();
        for (String folder : listFolders()) {
            messages.addAll(listMessages(folder));
        }
        return messages;
    }

    /** Returns a line such as {@code INBOX invoice \Seen} for each message but the notices. */
    List<String> describeMessages() throws IOException {
        return listAllMessages().stream()
                .filter(message -> !message.isNotice())
                .map(message ->
                        (message.folder() + " " + message.subject() + " " + String.join(" ", message.flags())).strip())
                .toList();
    }

    /** Returns the notices of one undo in INBOX: its own, then its follow-up notice. */
    List<Notice> readNotices(String undoId) throws IOException, MessagingException {
        List<Notice> notices = new ArrayList<>();
        for (Message message : listMessages("INBOX")) {
            if (message.isNotice()) {
                List<String> lines = runCommand("UID FETCH " + message.uid() + " BODY.PEEK[]");
                String content = String.join("\r\n", lines.subList(1, lines.size() - 2));
                var email = new MimeMessage(null, new ByteArrayInputStream(content.getBytes(ISO_8859_1)));
                if (undoId.equals(email.getHeader("X-Mailrewind-Undo", null))) {
                    Multipart parts = (Multipart) email.getContent();
                    notices.add(new Notice(
                            (String) parts.getBodyPart(0).getContent(),
                            new ObjectMapper().readTree(parts.getBodyPart(1).getInputStream())));
                }
            }
        }
        return notices;
    }

    static String findGroup(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.find()) {
            throw new AssertionError("No match of " + pattern + " in " + text);
        }
        return matcher.group(1);
    }

    @Override
    public void close() throws IOException {
        session.close();
    }
}
