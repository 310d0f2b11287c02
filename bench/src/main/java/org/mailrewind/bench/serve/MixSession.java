package org.mailrewind.bench.serve;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.mailrewind.bench.report.LatencyRecorder.CommandType;
import org.mailrewind.bench.session.ImapConnection;
import org.mailrewind.bench.session.ImapConnection.Response;

/** One connection of {@link MixBenchmark}. It alone writes to its folder, so it can check every answer. Not thread-safe. */
final class MixSession implements Closeable {
    private static final int FLAG_FETCH_COUNT = 50;
    private static final int HEADER_FETCH_COUNT = 10;

    private record Message(long uid, String header, String content, boolean isFlagged) {}

    private final ImapConnection connection;
    private final SplittableRandom random;
    private final String folder = "Mix-" + UUID.randomUUID();

    /** In UID order. */
    private final List<Message> messages = new ArrayList<>();

    private long nextUid = 1;

    MixSession(ImapConnection connection, SplittableRandom random) {
        this.connection = connection;
        this.random = random;
    }

    /** Creates and selects a folder with {@code messageCount} emails of about {@code messageBytes}. */
    void fillFolder(int messageCount, int messageBytes) throws IOException {
        connection.execute("CREATE " + folder);
        while (messages.size() < messageCount) {
            String id = Long.toHexString(random.nextLong());
            String header = "From: sender@bench.example\r\nSubject: " + id + "\r\nMessage-ID: <" + id
                    + "@bench.example>\r\n\r\n";
            StringBuilder content = new StringBuilder(header);
            while (content.length() < messageBytes) {
                content.append("The reference of this line is ")
                        .append(random.nextLong())
                        .append("\r\n");
            }
            messages.add(new Message(nextUid++, header, content.toString(), false));
            connection.execute(
                    "APPEND " + folder, ByteBuffer.wrap(content.toString().getBytes(US_ASCII)));
        }
        selectFolder();
    }

    /** Runs one random command. Throws {@link ProtocolException} if its answer is wrong. */
    CommandType runCommand() throws IOException {
        int percentile = random.nextInt(100);
        int index = random.nextInt(messages.size());
        if (percentile < 15) {
            toggleFlag(index);
        } else if (percentile < 20) {
            moveMessage(index);
        } else if (percentile < 40) {
            checkAnswer("NOOP", List.of(), listUntaggedLines("NOOP"));
        } else if (percentile < 45) {
            selectFolder();
        } else if (percentile < 60) {
            fetchFlags();
        } else if (percentile < 75) {
            fetchSection(listNewestMessages(HEADER_FETCH_COUNT), "HEADER", Message::header);
        } else if (percentile < 95) {
            fetchSection(List.of(messages.get(index)), "", Message::content);
        } else {
            searchFlagged();
        }
        return percentile < 20 ? CommandType.WRITE : CommandType.READ;
    }

    private void toggleFlag(int index) throws IOException {
        Message before = messages.get(index);
        Message after = new Message(before.uid(), before.header(), before.content(), !before.isFlagged());
        messages.set(index, after);
        checkFlags(
                "UID STORE " + after.uid() + (after.isFlagged() ? " +" : " -") + "FLAGS (\\Flagged)", List.of(after));
    }

    /** A move within the folder assigns a new UID, and keeps the folder's size constant. */
    private void moveMessage(int index) throws IOException {
        Message before = messages.remove(index);
        messages.add(new Message(nextUid, before.header(), before.content(), before.isFlagged()));
        checkAnswerContains("UID MOVE " + before.uid() + " " + folder, " " + before.uid() + " " + nextUid++ + "]");
    }

    private void selectFolder() throws IOException {
        checkAnswerContains("SELECT " + folder, "* " + messages.size() + " EXISTS");
    }

    private void fetchFlags() throws IOException {
        List<Message> expected = listNewestMessages(FLAG_FETCH_COUNT);
        checkFlags(formatFetch(expected, "FLAGS"), expected);
    }

    private void checkFlags(String command, List<Message> expected) throws IOException {
        checkAnswer(
                command,
                expected.stream().map(Message::isFlagged).toList(),
                listUntaggedLines(command).stream()
                        .map(line -> line.contains("\\Flagged"))
                        .toList());
    }

    private void fetchSection(List<Message> expected, String section, Function<Message, String> sectionReader)
            throws IOException {
        String command = formatFetch(expected, "BODY.PEEK[" + section + "]");
        checkAnswer(
                command,
                expected.stream().map(sectionReader).toList(),
                listUntaggedResponses(command).stream()
                        .map(response -> new String(response.literal(), US_ASCII))
                        .toList());
    }

    private void searchFlagged() throws IOException {
        String uids = messages.stream()
                .filter(Message::isFlagged)
                .map(message -> " " + message.uid())
                .collect(Collectors.joining());
        String command = "UID SEARCH FLAGGED";
        checkAnswer(command, List.of("* SEARCH" + uids), listUntaggedLines(command));
    }

    private List<Message> listNewestMessages(int count) {
        return messages.subList(Math.max(0, messages.size() - count), messages.size());
    }

    private static String formatFetch(List<Message> range, String item) {
        return "UID FETCH " + range.getFirst().uid() + ":" + range.getLast().uid() + " (" + item + ")";
    }

    private List<Response> listUntaggedResponses(String command) throws IOException {
        List<Response> responses = connection.execute(command);
        return responses.subList(0, responses.size() - 1);
    }

    private List<String> listUntaggedLines(String command) throws IOException {
        return listUntaggedResponses(command).stream().map(Response::text).toList();
    }

    private void checkAnswerContains(String command, String expected) throws IOException {
        List<String> lines = listUntaggedLines(command);
        if (lines.stream().noneMatch(line -> line.contains(expected))) {
            throw createWrongAnswer(command, expected, lines);
        }
    }

    private static <T> void checkAnswer(String command, List<T> expected, List<T> actual) throws ProtocolException {
        if (!expected.equals(actual)) {
            throw createWrongAnswer(command, expected, actual);
        }
    }

    private static ProtocolException createWrongAnswer(String command, Object expected, Object actual) {
        return new ProtocolException(
                "The IMAP server answered `" + command + "` with " + actual + ", expected " + expected);
    }

    @Override
    public void close() throws IOException {
        connection.close();
    }
}
