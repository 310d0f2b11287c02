package org.mailrewind.imap.fetch;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.imap.syntax.ResponseWriter;
import org.mailrewind.mime.Address;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderField;

/** Writes the ENVELOPE of a header block (RFC 9051 section 7.5.2). Encoded words are left to the client. */
final class EnvelopeWriter {
    /** Every field that {@link #write} reads. */
    static final List<String> FIELD_NAMES =
            List.of("Date", "Subject", "From", "Sender", "Reply-To", "To", "Cc", "Bcc", "In-Reply-To", "Message-ID");

    private EnvelopeWriter() {}

    static void write(ResponseWriter writer, HeaderBlock headers, Runnable progressListener) {
        writer.write("(").writeString(findValue(headers, "Date")).write(" ").writeString(findValue(headers, "Subject"));
        for (String name : List.of("From", "Sender", "Reply-To", "To", "Cc", "Bcc")) {
            boolean defaultsToFrom = name.equals("Sender") || name.equals("Reply-To");
            if (!writeAddresses(writer, headers, name, progressListener)
                    && !(defaultsToFrom && writeAddresses(writer, headers, "From", progressListener))) {
                writer.write(" NIL");
            }
        }
        writer.write(" ").writeString(findValue(headers, "In-Reply-To"));
        writer.write(" ").writeString(findValue(headers, "Message-ID")).write(")");
    }

    static byte @Nullable [] findValue(HeaderBlock headers, String name) {
        HeaderField field = headers.findFirst(name);
        return field == null ? null : field.getValueBytes();
    }

    /** Holds one address at a time, because the output may block. Writes nothing and returns false if there is none. */
    private static boolean writeAddresses(
            ResponseWriter writer, HeaderBlock headers, String name, Runnable progressListener) {
        boolean[] hasAddress = {false};
        headers.parseRawAddresses(name, progressListener).forEach(address -> {
            writer.write(hasAddress[0] ? "" : " (");
            hasAddress[0] = true;
            switch (address) {
                case Address.Mailbox mailbox -> writeMailbox(writer, mailbox);
                case Address.GroupStart group ->
                    writer.write("(NIL NIL ").writeRawString(group.name()).write(" NIL)");
                case Address.GroupEnd _ -> writer.write("(NIL NIL NIL NIL)");
            }
        });
        writer.write(hasAddress[0] ? ")" : "");
        return hasAddress[0];
    }

    /** A missing local part or domain is an empty string, because NIL would mark a group. */
    private static void writeMailbox(ResponseWriter writer, Address.Mailbox mailbox) {
        writer.write("(").writeRawString(mailbox.name()).write(" ").writeRawString(mailbox.route());
        writer.write(" ")
                .writeRawString(mailbox.localPart())
                .write(" ")
                .writeRawString(mailbox.domain())
                .write(")");
    }
}
