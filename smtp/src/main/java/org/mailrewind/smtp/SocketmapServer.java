package org.mailrewind.smtp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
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
    private static final int MAX_REQUEST_BYTES = 4096;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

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

    private String answerRequest(String request) {
        if (!request.startsWith(REQUEST_PREFIX)) {
            return "PERM the only map is named " + REQUEST_PREFIX.strip();
        }
        String address = request.substring(REQUEST_PREFIX.length());
        return switch (RecipientResolver.resolve(client, hostName, address, CHECK)
                .join()) {
            case RecipientResolver.Recipient _ -> "OK exists";
            case RecipientResolver.Deferral deferral ->
                "TEMP " + deferral.reply().text();
            case RecipientResolver.Refusal refusal ->
                refusal.reply().equals(Reply.NO_SUCH_MAILBOX)
                        ? "NOTFOUND "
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
