package org.mailrewind.bench.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.expected.Certainty;
import org.mailrewind.bench.incident.Email;
import org.mailrewind.bench.incident.Flag;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.report.LatencyRecorder.CommandType;
import org.mailrewind.bench.session.ImapConnection.Response;

/** A mailbox session over IMAP. After a disconnect it logs in to the next server and repeats the command. */
public final class ImapSession implements MailboxSession {
    /** The server forgets a body fetch after this time (docs/design/undo-rules.md, rule 6). */
    private static final Duration MAX_BODY_FETCH_AGE = Duration.ofMinutes(1);

    private static final Pattern UID = Pattern.compile("[( ]UID (\\d+)");
    private static final Pattern EMAIL_ID = Pattern.compile("EMAILID \\(M(\\p{XDigit}+)[_)]");
    private static final Pattern NEW_UID = Pattern.compile("\\[(?:COPYUID \\d+|APPENDUID) \\d+ (\\d+)]");
    private static final Pattern LISTED_NAME = Pattern.compile("\\* (?:LIST|LSUB) \\(.*?\\) \\S+ \"?(.*?)\"?");
    private static final Pattern INDEX_FIELD = Pattern.compile("^" + Email.INDEX_FIELD + ": (\\d+)", Pattern.MULTILINE);
    private static final Flag[] FLAGS = Flag.values();

    /** In place of a folder name: the command needs no selected folder, or none is selected. */
    private static final String ANY_FOLDER = "";

    private final ProtocolService service;
    private final String address;
    private final CommandRunner runner;
    private @Nullable ImapConnection connection;
    private String selectedFolder = ANY_FOLDER;

    /** The UID of the last body fetched since the folder was selected, or zero. */
    private int fetchedBodyUid;

    private long bodyFetchStartNanos;

    ImapSession(ProtocolService service, String address, CommandRunner runner) {
        this.service = service;
        this.address = address;
        this.runner = runner;
    }

    /** Returns the generator's key in a header block, or -1. */
    static long parseKey(String header) {
        Matcher matcher = INDEX_FIELD.matcher(header);
        return matcher.find() ? Long.parseLong(matcher.group(1)) : -1;
    }

    @Override
    public void poll(Folder folder) throws IOException {
        if (folder.getImapName().equals(selectedFolder)) {
            execute(CommandType.READ, folder.getImapName(), "NOOP");
        } else {
            execute(CommandType.READ, selectedFolder, "STATUS " + folder.getImapName() + " (MESSAGES UNSEEN UIDNEXT)");
        }
    }

    @Override
    public List<Listed> list(Folder folder, int firstUid, int lastUid) throws IOException {
        return fetchListing(folder.getImapName(), firstUid + ":" + lastUid);
    }

    @Override
    public List<Listed> inspect(String folderName, LongPredicate isKnown) throws IOException {
        return fetchListing(folderName, "1:*");
    }

    @Override
    public boolean showsInspectedMessages() {
        return true;
    }

    @Override
    public BodyResult readBody(Folder folder, int uid, Supplier<ByteBuffer> delivered) throws IOException {
        long startNanos = System.nanoTime();
        BodyResult result = fetchBody(folder, uid, delivered);
        if (result != BodyResult.MISSING) {
            fetchedBodyUid = uid;
            bodyFetchStartNanos = startNanos;
        }
        return result;
    }

    private BodyResult fetchBody(Folder folder, int uid, Supplier<ByteBuffer> delivered) throws IOException {
        for (Response response :
                execute(CommandType.READ, folder.getImapName(), "UID FETCH " + uid + " (BODY.PEEK[])")) {
            if (response.text().contains("BODY[] {")) {
                ByteBuffer expected = delivered.get();
                int traceBytes = response.literal().length - expected.remaining();
                boolean intact = traceBytes >= 0
                        && ByteBuffer.wrap(response.literal())
                                .position(traceBytes)
                                .equals(expected);
                return intact ? BodyResult.INTACT : BodyResult.DAMAGED;
            }
        }
        return BodyResult.MISSING;
    }

    @Override
    public Certainty markSeen(Folder folder, int uid) throws IOException {
        boolean wasFetched = folder.getImapName().equals(selectedFolder) && uid == fetchedBodyUid;
        storeFlag(folder, new int[] {uid}, Flag.SEEN, true);
        if (!wasFetched) {
            return Certainty.FALSE;
        }
        // After a retry in a new connection, the first attempt may still have applied.
        return uid == fetchedBodyUid && System.nanoTime() - bodyFetchStartNanos < MAX_BODY_FETCH_AGE.toNanos()
                ? Certainty.TRUE
                : Certainty.UNKNOWN;
    }

    @Override
    public void storeFlag(Folder folder, int[] uids, Flag flag, boolean add) throws IOException {
        String operation = add ? " +FLAGS.SILENT (" : " -FLAGS.SILENT (";
        execute(
                CommandType.WRITE,
                folder.getImapName(),
                "UID STORE " + formatUids(uids) + operation + flag.getImapName() + ")");
    }

    @Override
    public int move(Folder folder, int uid, String destination) throws IOException {
        return findNewUid(execute(CommandType.WRITE, folder.getImapName(), "UID MOVE " + uid + " " + destination));
    }

    @Override
    public int copy(Folder folder, int uid, String destination) throws IOException {
        return findNewUid(execute(CommandType.WRITE, folder.getImapName(), "UID COPY " + uid + " " + destination));
    }

    @Override
    public int append(Folder folder, ByteBuffer content) throws IOException {
        String command = "APPEND " + folder.getImapName() + " (\\Seen)";
        select(ANY_FOLDER);
        return findNewUid(runner.run(
                CommandType.WRITE,
                () -> closeOnFailure(() -> prepareConnection(ANY_FOLDER).execute(command, content))));
    }

    private static int findNewUid(List<Response> responses) {
        for (Response response : responses) {
            Matcher matcher = NEW_UID.matcher(response.text());
            if (matcher.find()) {
                return Integer.parseInt(matcher.group(1));
            }
        }
        return 0;
    }

    @Override
    public FolderNames listFolders() throws IOException {
        return new FolderNames(listNames("LIST"), listNames("LSUB"));
    }

    private Set<String> listNames(String command) throws IOException {
        return execute(CommandType.READ, ANY_FOLDER, command + " \"\" *").stream()
                .map(response -> LISTED_NAME.matcher(response.text()))
                .filter(Matcher::matches)
                .map(matcher -> matcher.group(1))
                .collect(Collectors.toSet());
    }

    @Override
    public void createFolder(String name) throws IOException {
        execute(CommandType.WRITE, ANY_FOLDER, "CREATE " + name);
    }

    @Override
    public void renameFolder(String name, String newName) throws IOException {
        execute(CommandType.WRITE, ANY_FOLDER, "RENAME " + name + " " + newName);
    }

    @Override
    public void deleteFolder(String name) throws IOException {
        execute(CommandType.WRITE, ANY_FOLDER, "DELETE " + name);
    }

    @Override
    public void setSubscribed(String name, boolean subscribed) throws IOException {
        execute(CommandType.WRITE, ANY_FOLDER, (subscribed ? "SUBSCRIBE " : "UNSUBSCRIBE ") + name);
    }

    @Override
    public void expunge(Folder folder, int[] uids) throws IOException {
        execute(CommandType.WRITE, folder.getImapName(), "UID EXPUNGE " + formatUids(uids));
    }

    private List<Listed> fetchListing(String folderName, String uids) throws IOException {
        // NOOP or SELECT, so that the session's view holds the newest messages.
        if (folderName.equals(selectedFolder)) {
            execute(CommandType.READ, folderName, "NOOP");
        } else {
            select(folderName);
        }
        String emailId = connection != null && connection.hasObjectIds() ? " EMAILID" : "";
        String command = "UID FETCH " + uids + " (FLAGS" + emailId + " BODY.PEEK[HEADER.FIELDS (From Subject "
                + Email.INDEX_FIELD + ")])";
        List<Listed> listing = new ArrayList<>();
        for (Response response : execute(CommandType.READ, folderName, command)) {
            // Unsolicited FETCH responses have no header.
            if (response.text().contains("BODY[HEADER")) {
                listing.add(parseListed(response));
            }
        }
        return listing;
    }

    /** Parses a response to UID FETCH. */
    public static Listed parseListed(Response response) {
        String text = response.text();
        int flags = 0;
        for (Flag flag : FLAGS) {
            flags |= text.contains(flag.getImapName()) ? flag.getBit() : 0;
        }
        Matcher uid = UID.matcher(text);
        Matcher emailId = EMAIL_ID.matcher(text);
        if (!uid.find()) {
            throw new IllegalStateException("A response to UID FETCH has no UID: " + text);
        }
        return new Listed(
                Integer.parseInt(uid.group(1)),
                flags,
                emailId.find() ? parseEmailId(emailId.group(1)) : 0,
                parseKey(new String(response.literal(), ISO_8859_1)),
                text.contains(NOTICE_KEYWORD));
    }

    /** The verb API's email id is the last 64 bits of the EMAILID without its salt. */
    private static long parseEmailId(String hexDigits) {
        return Long.parseUnsignedLong(hexDigits, Math.max(0, hexDigits.length() - 16), hexDigits.length(), 16);
    }

    /** Single UIDs, not ranges: a single UID is always forwarded after a cutover. */
    private static String formatUids(int[] uids) {
        return Arrays.stream(uids).mapToObj(Integer::toString).collect(Collectors.joining(","));
    }

    private void select(String folderName) throws IOException {
        if (connection == null) {
            runner.run(CommandType.READ, () -> prepareConnection(ANY_FOLDER));
        }
        if (needsSelect(folderName)) {
            runner.run(CommandType.READ, () -> closeOnFailure(() -> prepareConnection(folderName)));
        }
    }

    /** Runs {@code command} with the folder {@code folderName} selected, and returns its responses. */
    public List<Response> execute(CommandType type, String folderName, String command) throws IOException {
        select(folderName);
        return runner.run(
                type, () -> closeOnFailure(() -> prepareConnection(folderName).execute(command)));
    }

    private ImapConnection prepareConnection(String folderName) throws IOException {
        if (connection == null) {
            connection = service.openImapConnection(address);
        }
        ImapConnection prepared = connection;
        if (needsSelect(folderName)) {
            prepared.execute("SELECT " + folderName);
            selectedFolder = folderName;
            fetchedBodyUid = 0;
        }
        return prepared;
    }

    private boolean needsSelect(String folderName) {
        return !folderName.equals(ANY_FOLDER) && !folderName.equals(selectedFolder);
    }

    private <T> T closeOnFailure(CommandRunner.Attempt<T> attempt) throws IOException {
        try {
            return attempt.run();
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        ImapConnection closing = connection;
        connection = null;
        selectedFolder = ANY_FOLDER;
        if (closing != null) {
            closing.close();
        }
    }
}
