package org.mailrewind.smtp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import java.net.Inet6Address;
import java.nio.ByteBuffer;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.mailrewind.security.Connection;
import org.mailrewind.smtp.RecipientResolver.Recipient;

/** The headers that precede the received bytes (RFC 5321 4.4). Each copy names only its own recipient. */
final class TraceHeaders {
    private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern("EEE, d MMM uuuu HH:mm:ss xx", Locale.US);

    private final String sender;
    private final String route;
    private final String date = DATE.format(OffsetDateTime.now(ZoneOffset.UTC));

    TraceHeaders(ServerContext server, Connection connection, String clientName, MailTransaction transaction) {
        sender = transaction.getSender();
        String addressTag = connection.getClientAddress() instanceof Inet6Address ? "IPv6:" : "";
        // The protocol names of RFC 3848 and RFC 6531 4.3.
        String prefix = transaction.usesSmtpUtf8() ? "UTF8" : server.dialect() == SmtpDialect.SMTP ? "E" : "";
        route = "from " + clientName + " ([" + addressTag + NetUtil.toAddressString(connection.getClientAddress())
                + "])\r\n\tby " + server.options().hostName() + " (Mailrewind) with " + prefix + server.dialect()
                + (connection.isEncrypted() ? "S" : "");
    }

    ByteBuffer format(Recipient recipient) {
        String headers = "Return-Path: <" + sender + ">\r\n"
                + "Delivered-To: " + recipient.mailbox() + "\r\n"
                + "Received: " + route + "\r\n\tfor <" + recipient.envelopeAddress() + ">; " + date + "\r\n";
        return ByteBuffer.wrap(headers.getBytes(UTF_8));
    }
}
