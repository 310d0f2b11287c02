package org.mailrewind.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.bench.incident.Email;
import org.mailrewind.bench.incident.Flag;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.report.LatencyRecorder;
import org.mailrewind.bench.session.CommandRunner;
import org.mailrewind.bench.session.DeliverySession;
import org.mailrewind.bench.session.ImapConnection;
import org.mailrewind.bench.session.MailboxSession;
import org.mailrewind.bench.session.ProtocolService;

/** The demo's example mailbox, with a scripted history. What it prints is read from the server. */
record DemoMailbox(ProtocolService service, String address) {
    static final String STORY = """
            She flagged a contract and archived an invitation. She emptied Junk without noticing an invoice
            among the spam. Later she flagged a boarding pass in Junk. A purchase order never arrived.
            """;

    void playIncident() throws IOException {
        try (DeliverySession smtp = service.openDelivery(new CommandRunner(LatencyRecorder.createForFailures()));
                ImapConnection imap = connect()) {
            smtp.deliver(buildEmail("legal@client.example", 0, "Contract for signature"));
            smtp.deliver(buildEmail("bob@client.example", 0, "Lunch on Friday?"));
            smtp.deliver(buildEmail("billing@supplier.example", 3, "Invoice 1042"));
            smtp.deliver(buildEmail("deals@casino.example", 14, "You have been selected"));
            smtp.deliver(buildEmail("orders@partnermail.example", 0, "Purchase order 77"));
            for (String command : List.of(
                    "SELECT INBOX",
                    "STORE 1 +FLAGS (\\Seen \\Flagged)",
                    "MOVE 2 Archive",
                    "SELECT Junk",
                    "STORE 1:* +FLAGS (\\Deleted)",
                    "CLOSE")) {
                imap.execute(command);
            }
            smtp.deliver(buildEmail("checkin@airline.example", 4, "Your boarding pass"));
            imap.execute("SELECT Junk");
            imap.execute("STORE 1 +FLAGS (\\Flagged)");
        }
    }

    /** Returns one line for each message: its folder, subject and flags. */
    String listMessages() throws IOException {
        StringBuilder table = new StringBuilder();
        try (ImapConnection imap = connect()) {
            for (Folder folder : Folder.EXISTING) {
                imap.execute("EXAMINE " + folder.getImapName());
                for (ImapConnection.Response response :
                        imap.execute("UID FETCH 1:* (FLAGS BODY.PEEK[HEADER.FIELDS (Subject)])")) {
                    if (response.literal().length > 0) {
                        String subject = new String(response.literal(), UTF_8)
                                .substring("Subject:".length())
                                .strip();
                        String flags = Stream.of(Flag.values())
                                .map(Flag::getImapName)
                                .filter(response.text()::contains)
                                .collect(Collectors.joining(" "));
                        table.append(String.format(Locale.ROOT, "%-9s %-26s %s", folder.getImapName(), subject, flags)
                                        .strip())
                                .append('\n');
                    }
                }
            }
        }
        return table.toString();
    }

    /** Returns the text part of the undo notice. */
    String readNotice() throws IOException {
        try (ImapConnection imap = connect()) {
            imap.execute("EXAMINE INBOX");
            for (ImapConnection.Response response : imap.execute("FETCH 1:* (FLAGS BODY.PEEK[1])")) {
                if (response.text().contains(MailboxSession.NOTICE_KEYWORD)) {
                    return new String(response.literal(), UTF_8).strip();
                }
            }
        }
        throw new IOException(address + " has no undo notice");
    }

    private ImapConnection connect() throws IOException {
        return service.openImapConnection(address);
    }

    private Email buildEmail(String sender, int spamScore, String subject) {
        String content = "From: " + sender + "\r\nTo: " + address + "\r\nSubject: " + subject
                + "\r\nDate: Tue, 05 Jan 2027 09:30:00 +0000\r\nMessage-ID: <demo." + sender + ">\r\nX-Spam-Score: "
                + spamScore + "\r\n\r\nHello Alice.\r\n";
        return new Email(sender, address, 0, ByteBuffer.wrap(content.getBytes(UTF_8)));
    }
}
