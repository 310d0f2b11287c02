package org.mailrewind.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.FlagSet;

/** Operations on {@link FlagSet}. Results list their keywords once each, sorted without letter case. */
public final class Flags {
    public static final int SEEN = 1;
    public static final int ANSWERED = 2;
    public static final int FLAGGED = 4;
    public static final int DELETED = 8;
    public static final int DRAFT = 16;

    /** The names of the system flags, by bit index. */
    public static final List<String> SYSTEM_NAMES =
            List.of("\\Seen", "\\Answered", "\\Flagged", "\\Deleted", "\\Draft");

    /** Marks an undo notice. A filter cannot set it. */
    public static final String UNDO_NOTICE_KEYWORD = "$UndoNotice";

    public static final int MAX_KEYWORD_LENGTH_BYTES = 255;

    /** Bounds the keywords that clients can put on one message. Replay ignores it. */
    public static final int MAX_KEYWORD_COUNT = 256;

    private static final int KEYWORD_OVERHEAD_BYTES = 48;

    public static final FlagSet NONE = FlagSet.getDefaultInstance();

    private static final String ATOM_SPECIALS = "(){%*\"\\]";

    /** Every set without keywords, by its system bits. */
    private static final FlagSet[] SYSTEM_SETS = IntStream.range(0, 1 << SYSTEM_NAMES.size())
            .mapToObj(bits ->
                    bits == 0 ? NONE : FlagSet.newBuilder().setSystem(bits).build())
            .toArray(FlagSet[]::new);

    private Flags() {}

    /** Returns roughly the heap that the keywords of {@code flags} take. */
    public static int estimateKeywordBytes(FlagSet flags) {
        int sizeBytes = 0;
        for (int index = 0; index < flags.getKeywordsCount(); index++) {
            sizeBytes += KEYWORD_OVERHEAD_BYTES + flags.getKeywords(index).length();
        }
        return sizeBytes;
    }

    public static FlagSet of(int systemBits) {
        return systemBits >= 0 && systemBits < SYSTEM_SETS.length
                ? SYSTEM_SETS[systemBits]
                : FlagSet.newBuilder().setSystem(systemBits).build();
    }

    /** Returns an equal set, which is shared if it has no keywords. */
    public static FlagSet intern(FlagSet flags) {
        return flags.getKeywordsCount() == 0 ? of(flags.getSystem()) : flags;
    }

    /**
     * Parses IMAP flag names in any letter case.
     *
     * @throws IllegalArgumentException for an unknown system flag (such as \Recent), a keyword that is not an atom, or
     *     an exceeded limit
     */
    public static FlagSet parse(Collection<String> names) {
        int systemBits = 0;
        Set<String> keywords = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (String name : names) {
            if (name.startsWith("\\")) {
                systemBits |= parseSystemFlag(name);
            } else if (isValidKeyword(name)) {
                keywords.add(name);
            } else {
                throw new IllegalArgumentException("a keyword must have 1 to " + MAX_KEYWORD_LENGTH_BYTES
                        + " printable ASCII characters, without spaces or any of " + ATOM_SPECIALS);
            }
        }
        if (keywords.size() > MAX_KEYWORD_COUNT) {
            throw new IllegalArgumentException("a message must not have more than " + MAX_KEYWORD_COUNT + " keywords");
        }
        return build(systemBits, keywords);
    }

    public static boolean isValidKeyword(String name) {
        return !name.isEmpty()
                && name.length() <= MAX_KEYWORD_LENGTH_BYTES
                && name.chars().allMatch(value -> value > ' ' && value < 0x7f && ATOM_SPECIALS.indexOf(value) < 0);
    }

    /** Returns the IMAP names: the system flags, then the keywords. */
    public static List<String> toNames(FlagSet flags) {
        List<String> names = new ArrayList<>();
        for (int bitIndex = 0; bitIndex < SYSTEM_NAMES.size(); bitIndex++) {
            if (hasAny(flags, 1 << bitIndex)) {
                names.add(SYSTEM_NAMES.get(bitIndex));
            }
        }
        names.addAll(flags.getKeywordsList());
        return names;
    }

    public static boolean isEmpty(FlagSet flags) {
        return flags.getSystem() == 0 && flags.getKeywordsCount() == 0;
    }

    public static boolean hasAny(FlagSet flags, int systemBits) {
        return (flags.getSystem() & systemBits) != 0;
    }

    public static boolean hasKeyword(FlagSet flags, String keyword) {
        for (int index = 0; index < flags.getKeywordsCount(); index++) {
            if (flags.getKeywords(index).equalsIgnoreCase(keyword)) {
                return true;
            }
        }
        return false;
    }

    /** Compares without the order or the letter case of keywords. */
    public static boolean areEqual(FlagSet first, FlagSet second) {
        return first.getSystem() == second.getSystem()
                && (first.getKeywordsList().equals(second.getKeywordsList())
                        || toKeywordSet(first).equals(toKeywordSet(second)));
    }

    public static FlagSet apply(FlagSet current, FlagOperation operation, FlagSet operand) {
        return switch (operation) {
            case FLAG_OPERATION_ADD -> add(current, operand);
            case FLAG_OPERATION_REMOVE -> remove(current, operand);
            case FLAG_OPERATION_REPLACE -> add(NONE, operand);
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown flag operation");
        };
    }

    /** Returns the union. A keyword that {@code current} has keeps its spelling. */
    public static FlagSet add(FlagSet current, FlagSet added) {
        int systemBits = current.getSystem() | added.getSystem();
        if (added.getKeywordsCount() == 0) {
            return withSystemBits(current, systemBits);
        }
        Set<String> keywords = toKeywordSet(current);
        keywords.addAll(added.getKeywordsList());
        return build(systemBits, keywords);
    }

    public static FlagSet remove(FlagSet current, FlagSet removed) {
        int systemBits = current.getSystem() & ~removed.getSystem();
        if (removed.getKeywordsCount() == 0 || current.getKeywordsCount() == 0) {
            return withSystemBits(current, systemBits);
        }
        Set<String> keywords = toKeywordSet(current);
        removed.getKeywordsList().forEach(keywords::remove);
        return build(systemBits, keywords);
    }

    public static FlagSet withSystemBits(FlagSet flags, int systemBits) {
        if (flags.getSystem() == systemBits) {
            return flags;
        }
        return flags.getKeywordsCount() == 0
                ? of(systemBits)
                : flags.toBuilder().setSystem(systemBits).build();
    }

    private static int parseSystemFlag(String name) {
        for (int bitIndex = 0; bitIndex < SYSTEM_NAMES.size(); bitIndex++) {
            if (SYSTEM_NAMES.get(bitIndex).equalsIgnoreCase(name)) {
                return 1 << bitIndex;
            }
        }
        throw new IllegalArgumentException(
                "the only system flags that can be set are " + String.join(" ", SYSTEM_NAMES));
    }

    private static Set<String> toKeywordSet(FlagSet flags) {
        Set<String> keywords = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        keywords.addAll(flags.getKeywordsList());
        return keywords;
    }

    private static FlagSet build(int systemBits, Set<String> keywords) {
        return FlagSet.newBuilder()
                .setSystem(systemBits)
                .addAllKeywords(keywords)
                .build();
    }
}
