package org.mailrewind.imap.command;

import org.mailrewind.client.EmailSpool;
import org.mailrewind.client.proto.AppendEmail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Placed;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.FlagSyntax;
import org.mailrewind.imap.syntax.ImapDates;
import org.mailrewind.imap.syntax.ImapException;

/**
 * APPEND. Parsing stops at the literal, so that an email that is too large is refused before the client sends it.
 *
 * @param utf8Wrapper whether the literal is inside {@code UTF8 (...)} (RFC 6855)
 */
record AppendCommand(AppendEmail request, CommandReader reader, CommandReader.Literal literal, boolean utf8Wrapper)
        implements Command {
    static AppendCommand parse(CommandReader reader) {
        reader.expect(' ');
        AppendEmail.Builder request = AppendEmail.newBuilder().setFolder(reader.readFolderName());
        reader.expect(' ');
        if (reader.peek() == '(') {
            request.setFlags(FlagSyntax.readList(reader));
            reader.expect(' ');
        }
        if (reader.peek() == '"') {
            request.setInternalDateMs(ImapDates.readDateTime(reader));
            reader.expect(' ');
        }
        boolean utf8Wrapper = reader.accept("UTF8 (");
        reader.accept('~');
        return new AppendCommand(request.build(), reader, reader.readLiteralPrefix(), utf8Wrapper);
    }

    @Override
    public String execute(Session session) {
        Session.Services services = session.getServices();
        if (literal.sizeBytes() > services.maxAppendBytes()) {
            throw ImapException.no("[TOOBIG] The email has " + literal.sizeBytes() + " bytes; the limit is "
                    + services.maxAppendBytes());
        }
        if (literal.sizeBytes() == 0) {
            throw ImapException.no("[CANNOT] The email is empty");
        }
        EmailContent content;
        try (EmailSpool spool = new EmailSpool(services.spoolDirectory())) {
            reader.streamLiteral(literal, spool::append);
            if (utf8Wrapper) {
                reader.expect(')');
            }
            reader.expectEnd();
            content = session.getMailbox().uploadEmail(spool.getBytes());
        }
        Placed placed = session.getMailbox()
                .write(MailboxRequest.newBuilder().setAppend(request.toBuilder().setContent(content)))
                .getPlaced();
        return "[APPENDUID " + Integer.toUnsignedString(placed.getUidValidity()) + " "
                + Integer.toUnsignedString(placed.getUids(0)) + "] Done";
    }
}
