package org.mailrewind.faulttests.workload;

import static org.mailrewind.faulttests.workload.ImapResponse.extractGroup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.FolderList;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.Notice;
import org.mailrewind.faulttests.history.Outcome;

/** One IMAP session. After an {@link IOException} it must be closed. */
final class ImapClient implements Closeable {
    /** A tagged NO or BAD, which proves that the connection worked. */
    static final class RefusalException extends IOException {
        RefusalException(String message) {
            super(message);
        }
    }

    /** @param highestModSeq 0 unless the response has one */
    record Selection(long uidValidity, long uidNext, long highestModSeq, List<ImapResponse> responses) {}

    /** @param status the tagged line without its tag */
    record Reply(String status, List<ImapResponse> responses) {
        boolean isOk() {
            return status.startsWith("OK");
        }
    }

    private static final Pattern LITERAL = Pattern.compile("\\{(\\d+)}$");
    private static final Pattern UID_VALIDITY = Pattern.compile("\\[UIDVALIDITY (\\d+)]");
    private static final Pattern UID_NEXT = Pattern.compile("\\[UIDNEXT (\\d+)]");
    private static final Pattern HIGHEST_MOD_SEQ = Pattern.compile("\\[HIGHESTMODSEQ (\\d+)]");
    private static final Pattern FOLDER_NAME = Pattern.compile(" \"?([^ \"]+)\"?$");
    private static final Duration MAX_BODY_FETCH_AGE = Duration.ofMinutes(1);
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Frontend frontend;
    private final LineConnection connection;
    private String selectedFolder = "";

    /** The latest listing with bodies since the last SELECT. */
    private @Nullable Listing lastBodyListing;

    private long uidValidity;
    private int tagCounter;
    private long lastReplyNanos;

    ImapClient(Frontend frontend, String address, @Nullable String sourceHost) throws IOException {
        this(frontend, address, AdminClient.INITIAL_PASSWORD, sourceHost);
    }

    ImapClient(Frontend frontend, String address, String password, @Nullable String sourceHost) throws IOException {
        this.frontend = frontend;
        connection = new LineConnection(frontend.host(), frontend.imapPort(), sourceHost);
        try {
            connection.readLine();
            requireOk("LOGIN " + address + " " + password);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    Reply execute(String command) throws IOException {
        return readReply(sendCommand(command));
    }

    /** After an attempt whose outcome is unknown, the session must be closed. */
    Attempt executeWrite(String command) {
        long startNanos = System.nanoTime();
        try {
            Reply reply = execute(command);
            Outcome outcome = reply.isOk()
                    ? Outcome.ACKNOWLEDGED
                    : reply.status().startsWith("NO [UNAVAILABLE]") ? Outcome.REFUSED : Outcome.BOUNCED;
            return new Attempt(true, Interval.endNow(startNanos), outcome, reply.status());
        } catch (IOException e) {
            return new Attempt(true, Interval.endNow(startNanos), Outcome.UNKNOWN, e.toString());
        }
    }

    /** Returns the command's tag, followed by a space. */
    String sendCommand(String command) throws IOException {
        String tag = "a" + ++tagCounter + " ";
        connection.writeLine(tag + command);
        return tag;
    }

    /** Returns the next line that the server sends during IDLE, or null if none begins within {@code timeout}. */
    @Nullable
    ImapResponse pollResponse(Duration timeout) throws IOException {
        return connection.awaitInput(timeout) ? readResponse() : null;
    }

    Reply endIdle(String tag) throws IOException {
        connection.writeLine("DONE");
        return readReply(tag);
    }

    private Reply readReply(String tag) throws IOException {
        List<ImapResponse> responses = new ArrayList<>();
        for (ImapResponse response = readResponse(); ; response = readResponse()) {
            if (response.text().startsWith(tag)) {
                lastReplyNanos = System.nanoTime();
                return new Reply(response.text().substring(tag.length()), responses);
            }
            responses.add(response);
        }
    }

    private ImapResponse readResponse() throws IOException {
        String line = connection.readLine();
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
        return new ImapResponse(text.toString(), literals);
    }

    long getLastReplyNanos() {
        return lastReplyNanos;
    }

    FolderList listFolderNames() throws IOException {
        return listNames("LIST");
    }

    /** @param command {@code LIST} or {@code LSUB} */
    FolderList listNames(String command) throws IOException {
        long startNanos = System.nanoTime();
        Set<String> names = requireOk(command + " \"\" *").responses().stream()
                .filter(response -> response.text().startsWith("* " + command + " "))
                .map(response -> extractGroup(FOLDER_NAME, response.text()).intern())
                .collect(Collectors.toUnmodifiableSet());
        return new FolderList(frontend.name(), Interval.endNow(startNanos), names);
    }

    /** Selects {@code folder} unless it is selected, in which case the session keeps its possibly outdated view. */
    void ensureSelected(String folder) throws IOException {
        if (!selectedFolder.equals(folder)) {
            selectFolder(folder, "");
        }
    }

    /**
     * Reads a whole folder. Unless {@code reselect} is set, a session that has it selected catches up by NOOP.
     */
    Listing listFolder(String folder, boolean reselect, boolean withBodies, boolean quiescent) throws IOException {
        long startNanos = System.nanoTime();
        long uidNext = 0;
        if (reselect || !selectedFolder.equals(folder)) {
            uidNext = selectFolder(folder, "").uidNext();
        } else {
            requireOk("NOOP");
        }

        List<ImapResponse> responses = fetchMessages("1:*", withBodies);
        Interval interval = Interval.endNow(startNanos);
        List<Listing.Message> messages = responses.stream()
                .filter(ImapResponse::hasHeader)
                .map(response -> response.parseMessage(withBodies))
                .toList();
        Listing listing = new Listing(folder, frontend.name(), interval, uidValidity, uidNext, quiescent, messages);
        if (withBodies) {
            lastBodyListing = listing;
        }
        return listing;
    }

    /** Returns whether adding {@code \Seen} to {@code uid} alone opens its message (undo rule 6). */
    boolean hasJustFetchedBody(long uid) {
        return lastBodyListing != null
                && lastBodyListing.messages().size() == 1
                && lastBodyListing.messages().getFirst().uid() == uid
                && lastBodyListing.messages().getFirst().bodyChecksum() != null
                && System.nanoTime() - lastBodyListing.interval().startNanos() < MAX_BODY_FETCH_AGE.toNanos();
    }

    /** Reads the attachment of the notice with {@code uid} in INBOX. */
    JsonNode fetchChanges(long uid) throws IOException {
        ensureSelected("INBOX");
        String attachment = requireOk("UID FETCH " + uid + " BODY.PEEK[2]").responses().stream()
                .flatMap(response -> response.literals().stream())
                .collect(Collectors.joining());
        return JSON.readTree(Base64.getMimeDecoder().decode(attachment));
    }

    Notice fetchNotice(long uid) throws IOException {
        JsonNode notice = fetchChanges(uid);
        Map<String, Boolean> compensationBySubject = new HashMap<>();
        for (JsonNode change : notice.required("changes")) {
            compensationBySubject.merge(
                    change.required("subject").asText(),
                    change.required("compensation").asBoolean(),
                    Boolean::logicalOr);
        }
        return new Notice(notice.required("undo_id").asText(), compensationBySubject);
    }

    List<ImapResponse> fetchMessages(String uidSet, boolean withBodies) throws IOException {
        return requireOk(formatFetch(uidSet, withBodies)).responses();
    }

    static String formatFetch(String uidSet, boolean withBodies) {
        return "UID FETCH " + uidSet
                + " (UID FLAGS EMAILID BODY.PEEK[HEADER.FIELDS (Subject X-Mailrewind-Undo X-Mailrewind-Follow-Up)]"
                + (withBodies ? " BODY.PEEK[TEXT])" : ")");
    }

    Set<Long> searchUids(String keys) throws IOException {
        return requireOk("UID SEARCH " + keys).responses().stream()
                .filter(response -> response.text().startsWith("* SEARCH"))
                .flatMap(response -> Arrays.stream(response.text().split(" ")).skip(2))
                .map(Long::valueOf)
                .collect(Collectors.toSet());
    }

    /** @param parameters empty, or a space and a parenthesized list */
    Selection selectFolder(String folder, String parameters) throws IOException {
        List<ImapResponse> responses =
                requireOk("SELECT " + folder + parameters).responses();
        String text = responses.toString();
        selectedFolder = folder;
        lastBodyListing = null;
        uidValidity = Long.parseLong(extractGroup(UID_VALIDITY, text));
        Matcher modSeq = HIGHEST_MOD_SEQ.matcher(text);
        return new Selection(
                uidValidity,
                Long.parseLong(extractGroup(UID_NEXT, text)),
                modSeq.find() ? Long.parseLong(modSeq.group(1)) : 0,
                responses);
    }

    Reply requireOk(String command) throws IOException {
        Reply reply = execute(command);
        if (!reply.isOk()) {
            throw new RefusalException(command + " got " + reply.status());
        }
        return reply;
    }

    @Override
    public void close() {
        connection.close();
    }
}
