package org.mailrewind.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The rules for folder names. Names are Unicode text; only INBOX ignores letter case. */
public final class FolderNames {
    public static final String INBOX = "INBOX";
    public static final String JUNK = "Junk";
    public static final String TRASH = "Trash";
    public static final String SENT = "Sent";
    public static final String DRAFTS = "Drafts";
    public static final String ARCHIVE = "Archive";

    /** The folders that every mailbox has. They cannot be deleted or renamed. */
    public static final List<String> PERMANENT = List.of(INBOX, JUNK, TRASH, SENT, DRAFTS, ARCHIVE);

    public static final char DELIMITER = '/';
    public static final int MAX_LENGTH_BYTES = 1024;
    public static final int MAX_DEPTH = 64;

    /** Bounds the folders, and the subscriptions, that clients can create in one mailbox. Replay ignores it. */
    public static final int MAX_FOLDER_COUNT = 20_000;

    /**
     * A filter creates no folder in a mailbox that has this many, because a sender may choose the names. The rest is for
     * one verdict's folders with their ancestors, and for the user.
     */
    public static final int FILTER_FOLDER_LIMIT = 17_000;

    /** Bounds an imported UID or UIDNEXT. A folder that has used all 2^32 UIDs accepts no mail. */
    public static final long MAX_IMPORTED_UID = 4_000_000_000L;

    private FolderNames() {}

    public static boolean isPermanent(String name) {
        return PERMANENT.contains(name);
    }

    public static boolean isJunkOrTrash(String name) {
        return name.equals(JUNK) || name.equals(TRASH);
    }

    /** Spells INBOX in upper case, also as a parent (RFC 9051 5.1). It accepts any text. */
    public static String normalize(String name) {
        int length = INBOX.length();
        if (name.length() < length || (name.length() > length && name.charAt(length) != DELIMITER)) {
            return name;
        }
        for (int index = 0; index < length; index++) {
            // ASCII only: String.regionMatches would also accept the Turkish dotless i.
            char expected = INBOX.charAt(index);
            if (name.charAt(index) != expected && name.charAt(index) != Character.toLowerCase(expected)) {
                return name;
            }
        }
        return name.startsWith(INBOX) ? name : INBOX + name.substring(length);
    }

    /**
     * Returns the normalized name for a new folder, without a trailing delimiter (RFC 9051 6.3.4).
     *
     * @throws IllegalArgumentException if no folder can have the name; the message does not repeat it
     */
    public static String validate(String text) {
        String name = normalize(text.endsWith("/") ? text.substring(0, text.length() - 1) : text);
        if (name.isEmpty() || name.startsWith("/") || name.endsWith("/") || name.contains("//")) {
            throw new IllegalArgumentException("a folder name and each of its levels must not be empty");
        }
        if (name.getBytes(UTF_8).length > MAX_LENGTH_BYTES) {
            throw new IllegalArgumentException("a folder name must not exceed " + MAX_LENGTH_BYTES + " bytes");
        }
        if (name.chars().filter(character -> character == DELIMITER).count() >= MAX_DEPTH) {
            throw new IllegalArgumentException("a folder name must not have more than " + MAX_DEPTH + " levels");
        }
        name.codePoints().filter(FolderNames::isForbidden).findFirst().ifPresent(codePoint -> {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "a folder name must not contain U+%04X", codePoint));
        });
        return name;
    }

    /** Returns the names of a folder's ancestors, outermost first. */
    public static List<String> listAncestors(String name) {
        List<String> ancestors = new ArrayList<>();
        for (int index = name.indexOf(DELIMITER); index >= 0; index = name.indexOf(DELIMITER, index + 1)) {
            ancestors.add(name.substring(0, index));
        }
        return ancestors;
    }

    public static boolean isDescendant(String name, String ancestor) {
        return name.length() > ancestor.length()
                && name.charAt(ancestor.length()) == DELIMITER
                && name.startsWith(ancestor);
    }

    private static boolean isForbidden(int codePoint) {
        return switch (Character.getType(codePoint)) {
            case Character.CONTROL, Character.SURROGATE, Character.LINE_SEPARATOR, Character.PARAGRAPH_SEPARATOR ->
                true;
            default -> false;
        };
    }
}
