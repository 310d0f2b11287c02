package org.mailrewind.imap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.UidSet;

/**
 * A client moves some messages from INBOX to Sent, by the UIDs that it knew before a cutover. Each command writes its set in
 * its own way, on either of two connections, and the cutover falls between any two. The checks use no model of the rules.
 */
class StaleMovePropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("seeds", 100);
    private static final int MESSAGE_COUNT = 5;
    private static final Pattern MESSAGE = Pattern.compile("FLAGS \\((.*?)\\).*\"message (\\d)\"");

    @AutoClose
    private static final TestServer SERVER = new TestServer();

    private record Message(String folder, long originalUid, boolean isDeleted) {}

    @Test
    void eachMessageMovesOrIsListedAndNoneIsLost() throws IOException {
        int listedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            listedCount += checkSeed(seed) ? 1 : 0;
        }
        assertThat(listedCount).as("seeds with a follow-up notice").isBetween(1, SEED_COUNT - 1);
    }

    /** Returns whether there is a follow-up notice. */
    private static boolean checkSeed(int seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        String address = SERVER.createMailbox();
        for (int uid = 1; uid <= MESSAGE_COUNT; uid++) {
            SERVER.deliver(address, "message " + uid);
        }
        UidSet movedUids = pickUids(random);
        UidSet retiredUids = pickUids(random);
        List<String> commands = createCommands(movedUids, random);
        commands.add(random.nextInt(commands.size()), "CUTOVER");
        StringJoiner transcript = new StringJoiner("; ", "seed " + seed + ", retired " + retiredUids + ": ", "");
        try (TestClient first = SERVER.logIn(address);
                TestClient second = SERVER.logIn(address)) {
            first.run("SELECT INBOX");
            second.run("SELECT INBOX");
            for (String command : commands) {
                if (command.equals("CUTOVER")) {
                    try (TestClient observer = SERVER.logIn(address)) {
                        observer.run("EXAMINE INBOX");
                        UidSet presentUids = UidSet.of(Arrays.stream(observer.run("UID SEARCH ALL")
                                        .getFirst()
                                        .split(" "))
                                .skip(2)
                                .mapToLong(Long::parseLong)
                                .toArray());
                        SERVER.cutOver(address, "INBOX", retiredUids.intersect(presentUids), "Archive");
                    }
                    transcript.add(command);
                    continue;
                }
                TestClient client = random.nextInt(4) == 0 ? second : first;
                for (String line : List.of("NOOP", "SELECT INBOX", "UID FETCH 1:* FLAGS", command)) {
                    if (line.equals(command) || random.nextInt(5) == 0) {
                        transcript.add((client == first ? "" : "OTHER ") + line);
                        client.run(line);
                    }
                }
            }
            List<Message> messages = listMessages(first);
            first.run("EXAMINE INBOX");
            first.run("SEARCH RETURN (SAVE) HEADER X-Mailrewind-Follow-Up yes");
            String followUp = String.join("\n", first.run("FETCH $ BODY.PEEK[1]"));
            for (long uid = 1; uid <= MESSAGE_COUNT; uid++) {
                List<String> folders = listUndeletedFolders(messages, uid);
                String originalFolder = retiredUids.contains(uid) ? "Archive" : "INBOX";
                if (!movedUids.contains(uid)) {
                    assertThat(folders).as("UID %d, %s", uid, transcript).containsExactly(originalFolder);
                } else if (followUp.contains("\"message " + uid + "\"")) {
                    assertThat(folders).as("UID %d, %s", uid, transcript).isNotEmpty();
                } else {
                    assertThat(folders).as("UID %d, %s", uid, transcript).containsExactly("Sent");
                }
            }
            return followUp.contains("\"message ");
        }
    }

    private static List<String> createCommands(UidSet uids, SplittableRandom random) {
        List<String> formats = random.nextInt(3) == 0
                ? List.of("UID MOVE %s Sent")
                : List.of("UID COPY %s Sent", "UID STORE %s +FLAGS.SILENT \\Deleted", "UID EXPUNGE %s");
        List<String> commands = new ArrayList<>();
        for (String format : formats) {
            int splitUid = random.nextInt(2 * MESSAGE_COUNT);
            for (UidSet part : List.of(uids.between(1, splitUid), uids.startingAt(splitUid + 1L))) {
                if (!part.isEmpty()) {
                    commands.add(format.formatted(random.nextInt(3) == 0 ? formatSingly(part) : part));
                }
            }
        }
        return commands;
    }

    private static String formatSingly(UidSet uids) {
        return String.join(",", uids.stream().mapToObj(Long::toString).toList());
    }

    private static UidSet pickUids(SplittableRandom random) {
        long requiredUid = random.nextInt(MESSAGE_COUNT) + 1L;
        return UidSet.of(LongStream.rangeClosed(1, MESSAGE_COUNT)
                .filter(uid -> uid == requiredUid || random.nextBoolean())
                .toArray());
    }

    private static List<String> listUndeletedFolders(List<Message> messages, long originalUid) {
        return messages.stream()
                .filter(message -> message.originalUid() == originalUid && !message.isDeleted())
                .map(Message::folder)
                .toList();
    }

    private static List<Message> listMessages(TestClient client) throws IOException {
        List<Message> messages = new ArrayList<>();
        for (String folder : List.of("INBOX", "Archive", "Sent")) {
            client.run("EXAMINE " + folder);
            client.run("UID FETCH 1:* (FLAGS ENVELOPE)").stream()
                    .map(MESSAGE::matcher)
                    .filter(Matcher::find)
                    .forEach(match -> messages.add(new Message(
                            folder,
                            Long.parseLong(match.group(2)),
                            match.group(1).contains("\\Deleted"))));
        }
        return messages;
    }
}
