package org.mailrewind.imap.search;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.imap.fetch.EmailReader;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapDates;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.ObjectIds;
import org.mailrewind.imap.syntax.SequenceSet;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.model.Flags;

/** Parses the search program of one command. */
public final class SearchKeyParser {
    /** Clients nest one OR per alternative, so the depth has to allow for long lists. */
    private static final int MAX_DEPTH = 500;

    private static final int MAX_KEY_COUNT = 5000;
    private static final SearchKey ALL = new SearchKey.And(List.of());

    private final CommandReader reader;
    private final Charset charset;
    private int keyCount;
    private boolean usesModseq;
    private boolean usesSequenceNumbers;
    private long maxStarBound;
    private boolean hasInvalidText;

    public SearchKeyParser(CommandReader reader, Charset charset) {
        this.reader = reader;
        this.charset = charset;
    }

    /** Reads keys up to the end of the command. All of them must match. */
    public List<SearchKey> parseKeys() {
        List<SearchKey> keys = new ArrayList<>();
        do {
            keys.add(parseKey(0));
        } while (reader.accept(' ') && reader.peek() != -1);
        return keys;
    }

    public boolean usesModseq() {
        return usesModseq;
    }

    public boolean usesSequenceNumbers() {
        return usesSequenceNumbers;
    }

    /** Returns the highest {@link SequenceSet#getMaxStarBound} of the UID keys. */
    public long getMaxStarBound() {
        return maxStarBound;
    }

    /** Whether a text is not valid in the charset. With replacement characters it would match other texts. */
    public boolean hasInvalidText() {
        return hasInvalidText;
    }

    private SearchKey parseKey(int depth) {
        if (depth > MAX_DEPTH || ++keyCount > MAX_KEY_COUNT) {
            throw ImapException.bad(
                    "[LIMIT] A search may have " + MAX_KEY_COUNT + " keys, nested " + MAX_DEPTH + " deep");
        }
        reader.reserveElement(0);
        if (reader.peek() == '(') {
            return new SearchKey.And(reader.readList(() -> parseKey(depth + 1)));
        }
        if (reader.isAtDigit() || reader.peek() == '*' || reader.peek() == '$') {
            usesSequenceNumbers |= reader.peek() != '$';
            return new SearchKey.InSet(SequenceSet.parse(reader), false);
        }
        String name = reader.readName();
        return switch (name) {
            case "ALL" -> ALL;
            case "ANSWERED", "DELETED", "DRAFT", "FLAGGED", "SEEN" -> matchFlag(name);
            case "UNANSWERED", "UNDELETED", "UNDRAFT", "UNFLAGGED", "UNSEEN" ->
                new SearchKey.Not(matchFlag(name.substring(2)));
            case "RECENT" -> new SearchKey.Recent();
            case "OLD" -> new SearchKey.Not(new SearchKey.Recent());
            case "NEW" -> new SearchKey.And(List.of(new SearchKey.Recent(), new SearchKey.Not(matchFlag("SEEN"))));
            case "NOT" -> new SearchKey.Not(parseOperand(depth));
            case "OR" -> new SearchKey.Or(parseOperand(depth), parseOperand(depth));
            default -> parseKeyWithArgument(name);
        };
    }

    private SearchKey parseOperand(int depth) {
        reader.expect(' ');
        return parseKey(depth + 1);
    }

    private SearchKey parseKeyWithArgument(String name) {
        if (!reader.accept(' ')) {
            throw ImapException.bad("Search key " + name + " is unknown or lacks its argument");
        }
        return switch (name) {
            case "UID" -> {
                SequenceSet uids = SequenceSet.parse(reader);
                maxStarBound = Math.max(maxStarBound, uids.getMaxStarBound());
                yield new SearchKey.InSet(uids, true);
            }
            case "KEYWORD" -> matchKeyword(reader.readAtom());
            case "UNKEYWORD" -> new SearchKey.Not(matchKeyword(reader.readAtom()));
            case "LARGER" -> matchSize(reader.readNumber(0, Long.MAX_VALUE), 1);
            case "SMALLER" -> matchSize(reader.readNumber(0, Long.MAX_VALUE), -1);
            case "MODSEQ" -> parseModseq();
            case "EMAILID" -> matchEmailId(reader.readAtom());
            case "THREADID" -> {
                // No message has a thread id.
                reader.readAtom();
                yield new SearchKey.Not(ALL);
            }
            case "BEFORE", "ON", "SINCE" -> {
                Predicate<LocalDate> test = parseDateTest(name);
                yield matchMetadata(message -> test.test(getInternalDate(message)));
            }
            case "SENTBEFORE", "SENTON", "SENTSINCE" -> {
                Predicate<LocalDate> test = parseDateTest(name.substring("SENT".length()));
                yield new SearchKey.FieldCondition("Date", email -> test.test(getSentDate(email)));
            }
            case "BCC", "CC", "FROM", "SUBJECT", "TO" -> parseFieldText(name);
            case "HEADER" -> {
                String fieldName = reader.readString();
                reader.expect(' ');
                yield parseFieldText(fieldName);
            }
            case "BODY", "TEXT" -> {
                TextMatcher matcher = parseText();
                boolean includeHeaders = name.equals("TEXT");
                yield new SearchKey.Condition(
                        ContentScope.CONTENT_SCOPE_WHOLE, email -> matcher.occursInEmail(email, includeHeaders));
            }
            default -> throw ImapException.bad("Unknown search key " + name);
        };
    }

    /** Flags have no MODSEQ of their own, so the entry name and type are ignored (RFC 7162 section 3.1.5). */
    private SearchKey parseModseq() {
        usesModseq = true;
        if (!reader.isAtDigit()) {
            reader.readString();
            reader.expect(' ');
            reader.readAtom();
            reader.expect(' ');
        }
        long modseq = reader.readModseq();
        return matchMetadata(message -> message.getModseq() >= modseq);
    }

    private Predicate<LocalDate> parseDateTest(String relation) {
        LocalDate bound = ImapDates.readDate(reader);
        return switch (relation) {
            case "BEFORE" -> bound::isAfter;
            case "ON" -> bound::equals;
            default -> date -> !date.isBefore(bound);
        };
    }

    private SearchKey parseFieldText(String fieldName) {
        TextMatcher matcher = parseText();
        return new SearchKey.FieldCondition(fieldName, email -> matcher.occursInFields(email, fieldName));
    }

    private TextMatcher parseText() {
        try {
            return new TextMatcher(charset.newDecoder()
                    .decode(ByteBuffer.wrap(reader.readStringBytes()))
                    .toString());
        } catch (CharacterCodingException _) {
            hasInvalidText = true;
            return new TextMatcher("");
        }
    }

    private static SearchKey matchFlag(String name) {
        return new SearchKey.HasFlag(Flags.parse(List.of("\\" + name)).getSystem());
    }

    private static SearchKey matchKeyword(String keyword) {
        return matchMetadata(message -> Flags.hasKeyword(message.getFlags(), keyword));
    }

    private static SearchKey matchSize(long sizeBytes, int expectedSign) {
        return matchMetadata(message -> Long.signum(message.getSizeBytes() - sizeBytes) == expectedSign);
    }

    private static SearchKey matchEmailId(String emailId) {
        return matchMetadata(message -> ObjectIds.formatEmailId(message).equals(emailId));
    }

    private static SearchKey matchMetadata(Predicate<MessageInfo> predicate) {
        return new SearchKey.Condition(ContentScope.CONTENT_SCOPE_NONE, email -> predicate.test(email.getMessage()));
    }

    private static LocalDate getInternalDate(MessageInfo message) {
        return ImapDates.getInternalDate(message).toLocalDate();
    }

    /** An email without a valid Date field counts as sent when it arrived, as in RFC 5256 section 2.2. */
    private static LocalDate getSentDate(EmailReader email) {
        HeaderField field = email.getHeaders().findFirst("Date");
        OffsetDateTime sent = field == null ? null : field.parseDate();
        return sent == null ? getInternalDate(email.getMessage()) : sent.toLocalDate();
    }
}
