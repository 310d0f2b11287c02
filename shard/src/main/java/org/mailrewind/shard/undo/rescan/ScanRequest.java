package org.mailrewind.shard.undo.rescan;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.mailrewind.mime.Address;

/**
 * What a rescan posts.
 *
 * @param headers the HTTP headers that describe the envelope and the client
 */
record ScanRequest(List<Map.Entry<String, String>> headers, ByteString content) {
    /** Creates the request for an email without a scan record. */
    static ScanRequest fromEnvelope(String sender, SmtpClient client, List<String> recipients, ByteString content) {
        List<Map.Entry<String, String>> headers = new ArrayList<>(List.of(
                Map.entry("Flags", client.usedTls() ? "no_stat,ssl" : "no_stat"),
                Map.entry("IP", client.address()),
                Map.entry("From", sender.isEmpty() ? "<>" : sender),
                Map.entry("Helo", client.helo()),
                Map.entry("Hostname", client.hostName()),
                Map.entry("User", client.user())));
        recipients.forEach(recipient -> headers.add(Map.entry("Rcpt", recipient)));
        headers.removeIf(header -> header.getValue().isEmpty());
        return new ScanRequest(headers, content);
    }

    static List<String> listAddresses(Stream<Address.Mailbox> mailboxes) {
        return mailboxes
                .filter(mailbox -> !mailbox.domain().isEmpty())
                .map(mailbox -> mailbox.localPart() + "@" + mailbox.domain())
                .toList();
    }
}
