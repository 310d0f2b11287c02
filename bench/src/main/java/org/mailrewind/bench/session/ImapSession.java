package org.mailrewind.bench.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
final class ImapSession implements MailboxSession {
    /** The server forgets a body fetch after this time (docs/undo-rules.md, rule 6). */
    private static final Duration MAX_BODY_FETCH_AGE = Duration.ofMinutes(1);

    private static final Pattern UID = Pattern.compile("[( ]UID (\\d+)");
    private static final Pattern EMAIL_ID = Pattern.compile("EMAILID \\(M(\\p{XDigit}+)\\)");
    private static final Pattern COPY_UID = Pattern.compile("\\[COPYUID \\d+ \\d+ (\\d+)]");
    private static final Pattern INDEX_FIELD = Pattern.compile("^" + Email.INDEX_FIELD + ": (\\d+)", Pattern.MULTILINE);
    private static final Flag[] FLAGS = Flag.values();

    private final Supplier<InetSocketAddress> servers;
    private final String address;
    private final CommandRunner runner;
    private @Nullable ImapConnection connection;
    private Folder selectedFolder = Folder.NONE;

    /** The UID of the last body fetched since the folder was selected, or zero. */
    private int fetchedBodyUid;

    private long bodyFetchStartNanos;

    ImapSession(Supplier<InetSocketAddress> servers, String address, CommandRunner runner) {
        this.servers = servers;
        this.address = address;
        this.runner = runner;
    }

    /** Returns the generator's index in a header block, or -1. */
    static int parseIndex(String header) {
        Matcher matcher = INDEX_FIELD.matcher(header);
        return matcher.find() ? Integer.parseInt(matcher.group(1)) : -1;
    }

    @Override
    public void poll(Folder folder) throws IOException {
        if (folder == selectedFolder) {
            execute(CommandType.READ, folder, "NOOP");
        } else {
            execute(CommandType.READ, selectedFolder, "STATUS " + folder.getImapName() + " (MESSAGES UNSEEN UIDNEXT)");
        }
    }

    @Override
    public List<Listed> list(Folder folder, int firstUid, int lastUid) throws IOException {
        return fetchListing(folder, firstUid + ":" + lastUid);
    }

    @Override
    public List<Listed> inspect(Folder folder, LongPredicate isKnown) throws IOException {
        return fetchListing(folder, "1:*");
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
        for (Response response : execute(CommandType.READ, folder, "UID FETCH " + uid + " (BODY.PEEK[])")) {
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
        boolean wasFetched = folder == selectedFolder && uid == fetchedBodyUid;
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
        execute(CommandType.WRITE, folder, "UID STORE " + formatUids(uids) + operation + flag.getImapName() + ")");
    }

    @Override
    public int move(Folder folder, int uid, Folder destination) throws IOException {
        for (Response response :
                execute(CommandType.WRITE, folder, "UID MOVE " + uid + " " + destination.getImapName())) {
            Matcher matcher = COPY_UID.matcher(response.text());
            if (matcher.find()) {
                return Integer.parseInt(matcher.group(1));
            }
        }
        return 0;
    }

    @Override
    public void expunge(Folder folder, int[] uids) throws IOException {
        execute(CommandType.WRITE, folder, "UID EXPUNGE " + formatUids(uids));
    }

    private List<Listed> fetchListing(Folder folder, String uids) throws IOException {
        // NOOP or SELECT, so that the session's view holds the newest messages.
        if (folder == selectedFolder) {
            poll(folder);
        } else {
            select(folder);
        }
        String emailId = connection != null && connection.hasObjectIds() ? " EMAILID" : "";
        String command = "UID FETCH " + uids + " (FLAGS" + emailId + " BODY.PEEK[HEADER.FIELDS (From Subject "
                + Email.INDEX_FIELD + ")])";
        List<Listed> listing = new ArrayList<>();
        for (Response response : execute(CommandType.READ, folder, command)) {
            // Unsolicited FETCH responses have no header.
            if (response.text().contains("BODY[HEADER")) {
                listing.add(parseListed(response));
            }
        }
        return listing;
    }

    private static Listed parseListed(Response response) {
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
                parseIndex(new String(response.literal(), ISO_8859_1)),
                text.contains(NOTICE_KEYWORD));
    }

    /** The verb API's email id is the last 64 bits of the EMAILID. */
    private static long parseEmailId(String hexDigits) {
        return Long.parseUnsignedLong(hexDigits, Math.max(0, hexDigits.length() - 16), hexDigits.length(), 16);
    }

    /** Single UIDs, not ranges: a single UID is always forwarded after a cutover. */
    private static String formatUids(int[] uids) {
        return Arrays.stream(uids).mapToObj(Integer::toString).collect(Collectors.joining(","));
    }

    private void select(Folder folder) throws IOException {
        if (connection == null) {
            runner.run(CommandType.READ, () -> prepareConnection(Folder.NONE));
        }
        if (folder != selectedFolder) {
            runner.run(CommandType.READ, () -> closeOnFailure(() -> prepareConnection(folder)));
        }
    }

    private List<Response> execute(CommandType type, Folder folder, String command) throws IOException {
        select(folder);
        return runner.run(
                type, () -> closeOnFailure(() -> prepareConnection(folder).execute(command)));
    }

    private ImapConnection prepareConnection(Folder folder) throws IOException {
        if (connection == null) {
            connection = new ImapConnection(servers.get(), null, address);
        }
        ImapConnection prepared = connection;
        if (folder != selectedFolder && folder != Folder.NONE) {
            prepared.execute("SELECT " + folder.getImapName());
            selectedFolder = folder;
            fetchedBodyUid = 0;
        }
        return prepared;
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
        selectedFolder = Folder.NONE;
        if (closing != null) {
            closing.close();
        }
    }
}
