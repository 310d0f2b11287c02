package org.mailrewind.faulttests.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.history.FolderList;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.Notice;

/** One IMAP session. After an {@link IOException} it must be closed. */
final class ImapClient implements Closeable {
    /** One untagged response, with the contents of its literals kept apart. */
    record Response(String text, List<String> literals) {}

    /** @param status the tagged line without its tag */
    record Reply(String status, List<Response> responses) {
        boolean isOk() {
            return status.startsWith("OK");
        }
    }

    private static final Pattern LITERAL = Pattern.compile("\\{(\\d+)}$");
    private static final Pattern UID_VALIDITY = Pattern.compile("\\[UIDVALIDITY (\\d+)]");
    private static final Pattern UID_NEXT = Pattern.compile("\\[UIDNEXT (\\d+)]");
    private static final Pattern UID = Pattern.compile("[( ]UID (\\d+)");
    private static final Pattern FLAGS = Pattern.compile("FLAGS \\(([^)]*)\\)");
    private static final Pattern EMAIL_ID = Pattern.compile("EMAILID \\(([^)]*)\\)");
    private static final Pattern FOLDER_NAME = Pattern.compile(" \"?([^ \"]+)\"?$");
    private static final Pattern SUBJECT = Pattern.compile("(?m)^Subject: (.*)$");
    private static final Pattern UNDO_HEADER = Pattern.compile("(?m)^X-Mailrewind-Undo: (.*)$");
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Listings repeat the same few flag sets and strings millions of times. */
    private static final Map<String, Set<String>> FLAG_SETS = new ConcurrentHashMap<>();

    private final Frontend frontend;
    private final LineConnection connection;
    private String selectedFolder = "";
    private long uidValidity;
    private int tagCounter;
    private long lastReplyNanos;

    ImapClient(Frontend frontend, String address, @Nullable String sourceHost) throws IOException {
        this.frontend = frontend;
        connection = new LineConnection(frontend.host(), frontend.imapPort(), sourceHost);
        try {
            connection.readLine();
            requireOk("LOGIN " + address + " " + Workload.PASSWORD);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    Reply execute(String command) throws IOException {
        String tag = "a" + ++tagCounter + " ";
        connection.writeLine(tag + command);
        List<Response> responses = new ArrayList<>();
        for (String line = connection.readLine(); ; line = connection.readLine()) {
            if (line.startsWith(tag)) {
                lastReplyNanos = System.nanoTime();
                return new Reply(line.substring(tag.length()), responses);
            }
            if (line.startsWith("* BYE")) {
                throw new EOFException(line);
            }
            StringBuilder text = new StringBuilder(line);
            List<String> literals = new ArrayList<>();
            for (Matcher literal = LITERAL.matcher(line); literal.find(); literal = LITERAL.matcher(line)) {
                literals.add(connection.readBytes(Integer.parseInt(literal.group(1))));
                line = connection.readLine();
                text.append(line);
            }
            responses.add(new Response(text.toString(), literals));
        }
    }

    long getLastReplyNanos() {
        return lastReplyNanos;
    }

    FolderList listFolderNames() throws IOException {
        long startNanos = System.nanoTime();
        Set<String> names = requireOk("LIST \"\" *").responses().stream()
                .filter(response -> response.text().startsWith("* LIST "))
                .map(response -> extractGroup(FOLDER_NAME, response.text()).intern())
                .collect(Collectors.toUnmodifiableSet());
        return new FolderList(frontend.name(), Interval.endNow(startNanos), names);
    }

    /** Selects {@code folder} unless it is selected, in which case the session keeps its possibly outdated view. */
    void ensureSelected(String folder) throws IOException {
        if (!selectedFolder.equals(folder)) {
            selectFolder(folder);
        }
    }

    /** Reads a whole folder. Unless {@code reselect} is set, a session that has it selected catches up by NOOP. */
    Listing listFolder(String folder, boolean reselect, boolean withBodies, boolean quiescent) throws IOException {
        long startNanos = System.nanoTime();
        long uidNext = 0;
        if (reselect || !selectedFolder.equals(folder)) {
            uidNext = selectFolder(folder);
        } else {
            requireOk("NOOP");
        }
        Reply reply = requireOk("UID FETCH 1:* (UID FLAGS EMAILID BODY.PEEK[HEADER.FIELDS (Subject X-Mailrewind-Undo)]"
                + (withBodies ? " BODY.PEEK[TEXT])" : ")"));
        Interval interval = Interval.endNow(startNanos);
        List<Listing.Message> messages = reply.responses().stream()
                .filter(response -> !response.literals().isEmpty())
                .map(response -> parseMessage(response, withBodies))
                .toList();
        return new Listing(folder, frontend.name(), interval, uidValidity, uidNext, quiescent, messages);
    }

    /** Reads the attachment of the notice with {@code uid} in INBOX. */
    Notice fetchNotice(long uid) throws IOException {
        ensureSelected("INBOX");
        String attachment = requireOk("UID FETCH " + uid + " BODY.PEEK[2]").responses().stream()
                .flatMap(response -> response.literals().stream())
                .collect(Collectors.joining());
        JsonNode notice = JSON.readTree(Base64.getMimeDecoder().decode(attachment));
        Map<String, Boolean> compensationBySubject = new HashMap<>();
        for (JsonNode change : notice.required("changes")) {
            compensationBySubject.merge(
                    change.required("subject").asText(),
                    change.required("compensation").asBoolean(),
                    Boolean::logicalOr);
        }
        return new Notice(notice.required("undo_id").asText(), compensationBySubject);
    }

    /** Returns the folder's UIDNEXT. */
    private long selectFolder(String folder) throws IOException {
        String responses = requireOk("SELECT " + folder).responses().toString();
        selectedFolder = folder;
        uidValidity = Long.parseLong(extractGroup(UID_VALIDITY, responses));
        return Long.parseLong(extractGroup(UID_NEXT, responses));
    }

    private Reply requireOk(String command) throws IOException {
        Reply reply = execute(command);
        if (!reply.isOk()) {
            throw new IOException(command + " got " + reply.status());
        }
        return reply;
    }

    private static Listing.Message parseMessage(Response response, boolean withBody) {
        String header = response.literals().getFirst();
        Matcher undoHeader = UNDO_HEADER.matcher(header);
        Set<String> flags = FLAG_SETS.computeIfAbsent(
                extractGroup(FLAGS, response.text()),
                names -> Arrays.stream(names.split(" "))
                        .filter(name -> !name.isEmpty() && !name.equals("\\Recent"))
                        .collect(Collectors.toUnmodifiableSet()));
        return new Listing.Message(
                Long.parseLong(extractGroup(UID, response.text())),
                extractGroup(EMAIL_ID, response.text()).intern(),
                extractGroup(SUBJECT, header).intern(),
                flags,
                withBody ? TestEmail.computeChecksum(response.literals().getLast()) : null,
                undoHeader.find() ? undoHeader.group(1) : null);
    }

    private static String extractGroup(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.find()) {
            throw new IllegalStateException("The IMAP response does not match " + pattern + ": " + text);
        }
        return matcher.group(1);
    }

    @Override
    public void close() {
        connection.close();
    }
}
