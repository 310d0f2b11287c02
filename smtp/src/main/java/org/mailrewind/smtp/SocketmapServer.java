package org.mailrewind.smtp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ProtocolException;
import java.text.Normalizer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.proto.CheckRecipient;
import org.mailrewind.security.BlockingConnection;
import org.mailrewind.security.Connection;
import org.mailrewind.security.Protocol;

/**
 * Tells an MTA whether {@code RCPT} would accept an address, over the socketmap protocol of Postfix and Sendmail. Unlike
 * an address verification, such a lookup is not cached, so the MTA never accepts mail for a deleted mailbox.
 */
public final class SocketmapServer implements Protocol {
    private static final String REQUEST_PREFIX = "recipients ";
    private static final String NOT_FOUND = "NOTFOUND ";
    private static final int MAX_LOOKUP_COUNT = 16;
    private static final int MAX_REQUEST_BYTES = 4096;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    private record Folding(String letter, String folded) {}

    private static final List<Folding> FOLDINGS = listFoldings();

    /** Asking for one byte refuses only a full mailbox. */
    private static final CheckRecipient CHECK =
            CheckRecipient.newBuilder().setSizeBytes(1).build();

    private final MailboxClient client;
    private final String hostName;

    public SocketmapServer(MailboxClient client, String hostName) {
        this.client = client;
        this.hostName = hostName;
    }

    @Override
    public void initializeConnection(Connection connection) {
        BlockingConnection.start(connection, this::serveConnection);
    }

    @Override
    public String getConnectionLimitReply() {
        return formatNetstring("TEMP too many connections");
    }

    private void serveConnection(BlockingConnection connection) throws IOException, InterruptedException {
        while (connection.awaitRequest(IDLE_TIMEOUT)) {
            connection.writeBytes(
                    formatNetstring(answerRequest(readNetstring(connection))).getBytes(US_ASCII));
        }
    }

    String answerRequest(String request) {
        if (!request.startsWith(REQUEST_PREFIX)) {
            return "PERM the only map is named " + REQUEST_PREFIX.strip();
        }
        String key = request.substring(REQUEST_PREFIX.length());
        return listUnfoldedKeys(key).stream()
                .filter(PathArgument::isValidAddress)
                .map(this::lookUpAddress)
                .filter(answer -> !answer.equals(NOT_FOUND))
                .findFirst()
                .orElse(NOT_FOUND);
    }

    /** Returns the lower-case letters that case folding changes, longest result first. Those that become ASCII would slow every lookup, so only ß counts. */
    private static List<Folding> listFoldings() {
        return IntStream.rangeClosed(0x80, Character.MAX_VALUE)
                .filter(Character::isLowerCase)
                .mapToObj(Character::toString)
                .map(letter ->
                        new Folding(letter, letter.toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT)))
                .filter(folding -> !folding.letter().equals("ς")
                        && !Normalizer.normalize(folding.folded(), Normalizer.Form.NFC)
                                .equals(Normalizer.normalize(folding.letter(), Normalizer.Form.NFC))
                        && (folding.letter().equals("ß")
                                || !US_ASCII.newEncoder().canEncode(folding.folded())))
                .sorted(Comparator.comparingInt(folding -> -folding.folded().length()))
                .toList();
    }

    /** Postfix asks for the case-folded address, in which, for example, ß has become "ss", and ς has become σ. The key itself comes first. */
    private static List<String> listUnfoldedKeys(String key) {
        List<String> keys = new ArrayList<>(List.of(key));
        // A lookup tries the sigmas of the local part by itself.
        String finalSigmaKey = key.replaceAll("(?<=\\p{L})σ(?=[^\\p{L}@][^@]*$|$)", "ς");
        if (!finalSigmaKey.equals(key)) {
            keys.add(finalSigmaKey);
        }
        for (Folding folding : FOLDINGS) {
            for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
                String text = keys.get(keyIndex);
                for (int index = text.indexOf(folding.folded(), text.lastIndexOf(folding.letter()) + 1);
                        index >= 0 && keys.size() < MAX_LOOKUP_COUNT;
                        index = text.indexOf(folding.folded(), index + 1)) {
                    keys.add(text.substring(0, index)
                            + folding.letter()
                            + text.substring(index + folding.folded().length()));
                }
            }
        }
        return keys;
    }

    private String lookUpAddress(String address) {
        return switch (RecipientResolver.resolve(client, hostName, address, CHECK)
                .join()) {
            case RecipientResolver.Recipient _ -> "OK exists";
            case RecipientResolver.Deferral deferral ->
                "TEMP " + deferral.reply().text();
            case RecipientResolver.Refusal refusal ->
                refusal.reply().equals(Reply.NO_SUCH_MAILBOX)
                        ? NOT_FOUND
                        : "TEMP " + refusal.reply().text();
        };
    }

    private static String readNetstring(BlockingConnection connection) throws IOException, InterruptedException {
        int length = 0;
        for (int next = connection.readByte(); next != ':'; next = connection.readByte()) {
            length = 10 * length + next - '0';
            if (next < '0' || next > '9' || length > MAX_REQUEST_BYTES) {
                throw new ProtocolException("expected a netstring of at most " + MAX_REQUEST_BYTES + " bytes");
            }
        }
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) connection.readByte();
        }
        if (connection.readByte() != ',') {
            throw new ProtocolException("a netstring must end with a comma");
        }
        return new String(bytes, UTF_8);
    }

    private static String formatNetstring(String asciiText) {
        return asciiText.length() + ":" + asciiText + ",";
    }
}
