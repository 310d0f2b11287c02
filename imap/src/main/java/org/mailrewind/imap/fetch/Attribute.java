package org.mailrewind.imap.fetch;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.imap.session.SelectedFolder;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.session.StructureCache;
import org.mailrewind.imap.syntax.FlagSyntax;
import org.mailrewind.imap.syntax.ImapDates;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.ObjectIds;
import org.mailrewind.imap.syntax.ResponseWriter;

/** The FETCH data items that take no argument. */
public enum Attribute implements FetchItem {
    UID,
    FLAGS,
    MODSEQ,
    INTERNALDATE,
    RFC822_SIZE,
    EMAILID,
    THREADID,
    ENVELOPE,
    BODY,
    BODYSTRUCTURE;

    private final String wireName = name().replace('_', '.');

    static Attribute parse(String name) {
        return Arrays.stream(values())
                .filter(attribute -> attribute.wireName.equals(name))
                .findFirst()
                .orElseThrow(() -> ImapException.bad("Unknown FETCH data item " + name));
    }

    @Override
    public ContentScope getScope() {
        return switch (this) {
            case ENVELOPE -> ContentScope.CONTENT_SCOPE_HEADER;
            case BODY, BODYSTRUCTURE -> ContentScope.CONTENT_SCOPE_WHOLE;
            default -> ContentScope.CONTENT_SCOPE_NONE;
        };
    }

    @Override
    public @Nullable List<String> listFieldNames() {
        return switch (this) {
            case ENVELOPE -> EnvelopeWriter.FIELD_NAMES;
            case BODY, BODYSTRUCTURE -> null;
            default -> List.of();
        };
    }

    @Override
    public boolean isServedBy(StructureCache.Entry entry, Session session) {
        return entry.findText(EmailReader.getSyntax(session, this == BODYSTRUCTURE)) != null;
    }

    @Override
    public void prepare(EmailReader email) {
        switch (this) {
            case ENVELOPE -> email.getHeaders();
            case BODY, BODYSTRUCTURE -> email.prepareStructure(this == BODYSTRUCTURE);
            default -> {}
        }
    }

    @Override
    public void write(ResponseWriter writer, MessageInfo message, EmailReader email, boolean recent) {
        writer.write(wireName).write(" ");
        switch (this) {
            case UID -> writer.write(SelectedFolder.getUid(message));
            case FLAGS -> writer.write(FlagSyntax.formatList(message.getFlags(), recent));
            case MODSEQ -> writer.write("(").write(message.getModseq()).write(")");
            case INTERNALDATE -> writer.writeString(ImapDates.formatDateTime(ImapDates.getInternalDate(message)));
            case RFC822_SIZE -> writer.write(message.getSizeBytes());
            case EMAILID ->
                writer.write("(").write(ObjectIds.formatEmailId(message)).write(")");
            case THREADID -> writer.write("NIL");
            case ENVELOPE -> EnvelopeWriter.write(writer, email.getHeaders(), email::yieldIfDue);
            case BODY, BODYSTRUCTURE -> email.writeStructure(writer, this == BODYSTRUCTURE);
        }
    }
}
