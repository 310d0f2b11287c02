package org.mailrewind.imap.fetch;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.session.StructureCache;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.ResponseWriter;

/** One data item of a FETCH command. */
public sealed interface FetchItem permits Attribute, SectionItem {
    int MAX_ITEM_COUNT = 1000;

    /** Returns how much of the email the item is computed from. */
    ContentScope getScope();

    /** Returns the names of the only header fields that the item reads, or null if it reads other content too. */
    @Nullable
    List<String> listFieldNames();

    /** Whether {@code entry} spares the item the whole email, which its {@linkplain #getScope scope} asks for. */
    boolean isServedBy(StructureCache.Entry entry, Session session);

    /** Whether the item gives the client any of the body, which the undo rules distinguish from metadata. */
    default boolean showsBody() {
        return false;
    }

    default boolean setsSeen() {
        return false;
    }

    /** Whether the item removes a transfer encoding, so that {@link #prepare} can refuse a message. */
    default boolean decodes() {
        return false;
    }

    /** Loads what the item needs, so that a failure comes before the response has begun. */
    void prepare(EmailReader email);

    /** Writes the item's name and value. {@code message} is the email's message, with its latest flags. */
    void write(ResponseWriter writer, MessageInfo message, EmailReader email, boolean recent);

    /** Reads a macro, one item, or a list of items. */
    static List<FetchItem> parseAll(CommandReader reader) {
        if (reader.peek() == '(') {
            List<FetchItem> items =
                    reader.readList(() -> parse(reader.readName(), reader), MAX_ITEM_COUNT, "FETCH data items");
            if (items.isEmpty()) {
                throw ImapException.bad("FETCH needs at least one data item");
            }
            return items;
        }
        String name = reader.readName();
        return switch (name) {
            case "FAST" -> List.of(Attribute.FLAGS, Attribute.INTERNALDATE, Attribute.RFC822_SIZE);
            case "ALL" -> List.of(Attribute.FLAGS, Attribute.INTERNALDATE, Attribute.RFC822_SIZE, Attribute.ENVELOPE);
            case "FULL" ->
                List.of(
                        Attribute.FLAGS,
                        Attribute.INTERNALDATE,
                        Attribute.RFC822_SIZE,
                        Attribute.ENVELOPE,
                        Attribute.BODY);
            default -> List.of(parse(name, reader));
        };
    }

    private static FetchItem parse(String name, CommandReader reader) {
        if (reader.peek() == '[') {
            return SectionItem.parse(name, reader);
        }
        return switch (name) {
            case "RFC822" -> SectionItem.ofRfc822(name, Section.Kind.CONTENT, true);
            case "RFC822.HEADER" -> SectionItem.ofRfc822(name, Section.Kind.HEADER, false);
            case "RFC822.TEXT" -> SectionItem.ofRfc822(name, Section.Kind.TEXT, true);
            default -> Attribute.parse(name);
        };
    }
}
