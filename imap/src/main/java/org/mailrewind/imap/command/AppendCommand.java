package org.mailrewind.imap.command;

import java.io.UncheckedIOException;
import java.time.OffsetDateTime;
import java.util.concurrent.atomic.AtomicBoolean;
import org.mailrewind.client.EmailSpool;
import org.mailrewind.client.proto.AppendEmail;
import org.mailrewind.client.proto.Placed;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.FlagSyntax;
import org.mailrewind.imap.syntax.ImapDates;
import org.mailrewind.imap.syntax.ImapException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * APPEND. Parsing stops at the literal, so that an email that is too large is refused before the client sends it.
 *
 * @param utf8Wrapper whether the literal is inside {@code UTF8 (...)} (RFC 6855)
 */
record AppendCommand(AppendEmail request, CommandReader reader, CommandReader.Literal literal, boolean utf8Wrapper)
        implements Command {
    private static final Logger LOG = LoggerFactory.getLogger(AppendCommand.class);

    static AppendCommand parse(CommandReader reader) {
        reader.expect(' ');
        AppendEmail.Builder request = AppendEmail.newBuilder().setFolder(reader.readFolderName());
        reader.expect(' ');
        if (reader.peek() == '(') {
            request.setFlags(FlagSyntax.readList(reader));
            reader.expect(' ');
        }
        if (reader.peek() == '"') {
            OffsetDateTime date = ImapDates.readDateTime(reader);
            request.setInternalDateMs(date.toInstant().toEpochMilli())
                    .setZoneMinutes(date.getOffset().getTotalSeconds() / 60);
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
        Placed placed;
        try (EmailSpool spool =
                new EmailSpool(services.spoolDirectory(), session.getResources().getMemoryOwner())) {
            boolean isSpooled = spoolLiteral(spool);
            if (utf8Wrapper) {
                reader.expect(')');
            }
            reader.expectEnd();
            if (!isSpooled) {
                throw ImapException.no("[UNAVAILABLE] No space to receive the email; try again later");
            }
            // While the request waits for its shard, the spool's reservation stands for a small email's inline copy.
            placed = session.getMailbox().appendEmail(request, spool.getBytes()).getPlaced();
        }
        return "[APPENDUID " + Integer.toUnsignedString(placed.getUidValidity()) + " "
                + Integer.toUnsignedString(placed.getUids(0)) + "] Done";
    }

    /** Returns false after a file error. The literal is consumed even then, so that its rest cannot pass for commands. */
    private boolean spoolLiteral(EmailSpool spool) {
        AtomicBoolean hasFailed = new AtomicBoolean();
        reader.streamLiteral(literal, bytes -> {
            try {
                if (!hasFailed.get()) {
                    spool.append(bytes);
                }
            } catch (UncheckedIOException e) {
                LOG.warn("Refusing an APPEND: {}: {}", e.getMessage(), String.valueOf(e.getCause()));
                hasFailed.set(true);
                spool.close();
            }
        });
        return !hasFailed.get();
    }
}
