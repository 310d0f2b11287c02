package org.mailrewind.imap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays each file in {@code resources/transcripts} against a new mailbox. A line is one of:
 *
 * <ul>
 *   <li>{@code N> command}, {@code N>> raw line} or {@code N<}: session N sends a command, a line or nothing
 *   <li>{@code @append folder count}: another connection appends messages
 *   <li>{@code ...}: any responses before the next expected one
 *   <li>the next response of the current session, where {@code <*>} matches any text, and {@code <name>} a word that
 *       later lines can repeat
 * </ul>
 */
class TranscriptTest {
    private static final Pattern CLIENT_LINE = Pattern.compile("(\\d)(>>|>|<) ?(.*)");
    private static final Pattern PLACEHOLDER = Pattern.compile("<(\\*|[a-z]+)>");

    @AutoClose
    private static final TestServer SERVER = new TestServer();

    private final Map<String, TestClient> sessions = new HashMap<>();
    private final Map<String, String> variables = new HashMap<>();
    private final String address = SERVER.createMailbox();

    static List<Path> listTranscripts() throws IOException, URISyntaxException {
        try (Stream<Path> files = Files.list(
                Path.of(TranscriptTest.class.getResource("/transcripts").toURI()))) {
            return files.sorted().toList();
        }
    }

    @AfterEach
    void closeSessions() throws IOException {
        for (TestClient session : sessions.values()) {
            session.close();
        }
    }

    @ParameterizedTest
    @MethodSource("listTranscripts")
    void serverFollowsTranscript(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        TestClient current = null;
        for (int index = 0; index < lines.size(); index++) {
            String line = PLACEHOLDER
                    .matcher(lines.get(index))
                    .replaceAll(name -> variables.getOrDefault(name.group(1), name.group()));
            Matcher clientLine = CLIENT_LINE.matcher(line);
            if (clientLine.matches()) {
                current = getSession(clientLine.group(1));
                if (!clientLine.group(2).equals("<")) {
                    current.sendLine((clientLine.group(2).equals(">") ? "t " : "") + clientLine.group(3));
                }
            } else if (line.startsWith("@append ")) {
                String[] words = line.split(" ", -1);
                getSession("appender").appendMessages(words[1], Integer.parseInt(words[2]));
            } else if (!line.isEmpty() && !line.startsWith("#") && !line.equals("...")) {
                expectResponse(
                        current, line, lines.get(index - 1).equals("..."), file.getFileName() + ":" + (index + 1));
            }
        }
    }

    private TestClient getSession(String name) throws IOException {
        if (!sessions.containsKey(name)) {
            sessions.put(name, SERVER.logIn(address));
        }
        return sessions.get(name);
    }

    private void expectResponse(TestClient session, String expected, boolean skipsOthers, String location)
            throws IOException {
        Pattern pattern = Pattern.compile(PLACEHOLDER
                .matcher(Pattern.quote(expected))
                .replaceAll(name -> Matcher.quoteReplacement(
                        "\\E" + (name.group(1).equals("*") ? ".*" : "(?" + name.group() + "\\w+)") + "\\Q")));
        String actual = session.readLine();
        while (skipsOthers
                && !actual.startsWith("t ")
                && !pattern.matcher(actual).matches()) {
            actual = session.readLine();
        }
        Matcher match = pattern.matcher(actual);
        assertThat(match.matches())
                .as("%s: expected '%s' but read '%s'", location, expected, actual)
                .isTrue();
        pattern.namedGroups().keySet().forEach(name -> variables.put(name, match.group(name)));
    }
}
