package org.mailrewind.shard.undo.rescan;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.mailrewind.mime.Address;

/** The envelope and content that a rescan posts. */
record ScanRequest(String sender, SmtpClient client, List<String> recipients, ByteString content) {
    static List<String> listAddresses(Stream<Address.Mailbox> mailboxes) {
        return mailboxes
                .filter(mailbox -> !mailbox.domain().isEmpty())
                .map(mailbox -> mailbox.localPart() + "@" + mailbox.domain())
                .toList();
    }
}
