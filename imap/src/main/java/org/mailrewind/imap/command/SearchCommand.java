package org.mailrewind.imap.command;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UidSet;
import org.mailrewind.imap.search.FolderSearch;
import org.mailrewind.imap.search.SearchKey;
import org.mailrewind.imap.search.SearchKeyParser;
import org.mailrewind.imap.session.Extension;
import org.mailrewind.imap.session.FolderView;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.ResponseWriter;

/** SEARCH and UID SEARCH, with ESEARCH (RFC 4731) and SEARCHRES (RFC 5182). */
record SearchCommand(
        String tag,
        boolean byUid,
        Set<ReturnOption> options,
        List<SearchKey> keys,
        boolean usesModseq,
        boolean usesSequenceNumbers,
        long maxStarBound)
        implements Command {
    enum ReturnOption {
        MIN,
        MAX,
        ALL,
        COUNT,
        SAVE
    }

    static Command parse(CommandReader reader, boolean byUid) {
        reader.expect(' ');
        Set<ReturnOption> options = EnumSet.noneOf(ReturnOption.class);
        if (reader.accept("RETURN ")) {
            options.addAll(reader.readList(() -> parseOption(reader.readName())));
            if (options.isEmpty()) {
                options.add(ReturnOption.ALL);
            }
            reader.expect(' ');
        }
        Charset charset = UTF_8;
        if (reader.accept("CHARSET ")) {
            charset = findCharset(reader.readString());
            reader.expect(' ');
        }
        SearchKeyParser parser = new SearchKeyParser(reader, charset == null ? UTF_8 : charset);
        List<SearchKey> keys = parser.parseKeys();
        if (charset == null || parser.hasInvalidText()) {
            String problem = charset == null ? "Unknown charset" : "A search text is not valid " + charset;
            return session -> {
                clearSavedResult(session, options);
                throw ImapException.no("[BADCHARSET (UTF-8 US-ASCII)] " + problem);
            };
        }
        return new SearchCommand(
                reader.getTag(),
                byUid,
                options,
                keys,
                parser.usesModseq(),
                parser.usesSequenceNumbers(),
                parser.getMaxStarBound());
    }

    @Override
    public boolean allowsExpunges() {
        return byUid && !usesSequenceNumbers;
    }

    @Override
    public String execute(Session session) {
        if (usesModseq) {
            session.enable(Extension.CONDSTORE);
        }
        if (maxStarBound > session.getSelectedFolder().getView().getLastUid() && !usesSequenceNumbers) {
            session.getSelectedFolder().pollNewMessages();
        }
        FolderView view = session.getSelectedFolder().getView();
        FolderSearch search = new FolderSearch(session, keys, usesModseq);
        clearSavedResult(session, options);
        boolean returnsAll = options.isEmpty() || options.contains(ReturnOption.ALL);
        boolean returnsBound = options.contains(ReturnOption.MIN) || options.contains(ReturnOption.MAX);
        boolean showsUids = byUid && (returnsAll || returnsBound);
        session.getSelectedFolder().readOneTimeline(() -> {
            search.findMatches(showsUids);
            if (showsUids) {
                search.showMatches(returnsAll ? UnaryOperator.identity() : this::selectBounds);
            }
        });
        UidSet matches = search.getMatches();
        UidSet returned =
                returnsAll || !returnsBound || options.contains(ReturnOption.COUNT) ? matches : selectBounds(matches);
        if (options.contains(ReturnOption.SAVE)) {
            view.saveResult(returned);
        }
        session.getSelectedFolder().markListed(UidSet.ALL);
        long modseq = usesModseq ? search.getHighestModseq(returned) : 0;
        UidSet numbers = byUid ? matches : view.convertToSequenceNumbers(matches);
        if (options.isEmpty() && !session.isEnabled(Extension.IMAP4REV2)) {
            writeSearchResponse(session.getWriter(), numbers, modseq);
        } else if (!options.equals(Set.of(ReturnOption.SAVE))) {
            writeExtendedResponse(session.getWriter(), numbers, modseq, returnsAll);
        }
        return allowsExpunges() ? "Done" : MessageSet.describeExpunges(session, UidSet.ALL);
    }

    /** A search with SAVE that ends with NO leaves {@code $} empty (RFC 5182 section 2.1). */
    private static void clearSavedResult(Session session, Set<ReturnOption> options) {
        if (options.contains(ReturnOption.SAVE)) {
            session.getSelectedFolder().getView().saveResult(UidSet.EMPTY);
        }
    }

    private UidSet selectBounds(UidSet uids) {
        UidSet.Builder bounds = new UidSet.Builder();
        if (!uids.isEmpty() && options.contains(ReturnOption.MIN)) {
            bounds.add(uids.getFirst(0));
        }
        if (!uids.isEmpty() && options.contains(ReturnOption.MAX)) {
            bounds.add(uids.getLast(uids.getRangeCount() - 1));
        }
        return bounds.build();
    }

    private static void writeSearchResponse(ResponseWriter writer, UidSet numbers, long modseq) {
        writer.write("* SEARCH");
        numbers.stream().forEach(number -> writer.write(" ").write(number).flushIfFull());
        writer.writeLine(modseq == 0 ? "" : " (MODSEQ " + modseq + ")");
    }

    private void writeExtendedResponse(ResponseWriter writer, UidSet numbers, long modseq, boolean returnsAll) {
        writer.write("* ESEARCH (TAG ").writeString(tag).write(byUid ? ") UID" : ")");
        if (!numbers.isEmpty()) {
            if (options.contains(ReturnOption.MIN)) {
                writer.write(" MIN ").write(numbers.getFirst(0));
            }
            if (options.contains(ReturnOption.MAX)) {
                writer.write(" MAX ").write(numbers.getLast(numbers.getRangeCount() - 1));
            }
            if (returnsAll) {
                writer.write(" ALL " + numbers);
            }
        }
        if (options.contains(ReturnOption.COUNT)) {
            writer.write(" COUNT ").write(numbers.size());
        }
        writer.writeLine(modseq == 0 ? "" : " MODSEQ " + modseq);
    }

    private static ReturnOption parseOption(String name) {
        try {
            return ReturnOption.valueOf(name);
        } catch (IllegalArgumentException e) {
            throw ImapException.bad("Unknown SEARCH return option " + name);
        }
    }

    private static @Nullable Charset findCharset(String name) {
        try {
            Charset charset = Charset.forName(name);
            // Clients send UTF-8 under the name of its subset.
            return charset.equals(US_ASCII) ? UTF_8 : charset;
        } catch (IllegalArgumentException e) {
            return null;
        }
    }
}
