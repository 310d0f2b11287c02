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

    static void write(ResponseWriter writer, HeaderBlock headers) {
        writer.write("(").writeString(findValue(headers, "Date")).write(" ").writeString(findValue(headers, "Subject"));
        List<Address> from = headers.parseRawAddresses("From");
        writeAddresses(writer, from);
        for (String name : List.of("Sender", "Reply-To")) {
            List<Address> addresses = headers.parseRawAddresses(name);
            writeAddresses(writer, addresses.isEmpty() ? from : addresses);
        }
        for (String name : List.of("To", "Cc", "Bcc")) {
            writeAddresses(writer, headers.parseRawAddresses(name));
        }
        writer.write(" ").writeString(findValue(headers, "In-Reply-To"));
        writer.write(" ").writeString(findValue(headers, "Message-ID")).write(")");
    }

    static byte @Nullable [] findValue(HeaderBlock headers, String name) {
        HeaderField field = headers.findFirst(name);
        return field == null ? null : field.getValueBytes();
    }

    private static void writeAddresses(ResponseWriter writer, List<Address> addresses) {
        if (addresses.isEmpty()) {
            writer.write(" NIL");
            return;
        }
        writer.write(" (");
        for (Address address : addresses) {
            switch (address) {
                case Address.Mailbox mailbox -> writeMailbox(writer, mailbox);
                case Address.Group group -> {
                    writer.write("(NIL NIL ").writeRawString(group.name()).write(" NIL)");
                    group.members().forEach(member -> writeMailbox(writer, member));
                    writer.write("(NIL NIL NIL NIL)");
                }
            }
        }
        writer.write(")");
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
