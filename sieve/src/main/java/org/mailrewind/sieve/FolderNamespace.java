package org.mailrewind.sieve;

import java.util.Arrays;
import org.mailrewind.model.FolderNames;
import org.mailrewind.sieve.Token.Kind;

/** The way in which the scripts of another server spell folder names. */
public enum FolderNamespace {
    SLASH("", '/'),
    DOT("", '.'),
    INBOX_SLASH(FolderNames.INBOX, '/'),
    INBOX_DOT(FolderNames.INBOX, '.');

    static final String TAG = ":namespace";

    private final String root;
    private final char separator;

    FolderNamespace(String root, char separator) {
        this.root = root;
        this.separator = separator;
    }

    /** Reads the optional {@link #TAG} and its value, which only a user's script may have. */
    static FolderNamespace readTag(TokenReader reader) throws SieveSyntaxException {
        if (reader.getDialect() == Dialect.SITE_FILTER || !reader.accept(Kind.TAG, TAG)) {
            return SLASH;
        }
        Token value = reader.read(Kind.STRING, "a namespace in quotes");
        return Arrays.stream(values())
                .filter(namespace -> namespace.getTagValue().equals(value.text()))
                .findFirst()
                .orElseThrow(() -> value.createError(TAG + " takes \"/\", \".\", \"INBOX/\" or \"INBOX.\""));
    }

    String getTagValue() {
        return root + separator;
    }

    /** Returns the normalized name that the folder {@code name} has here. */
    public String translateName(String name) {
        String translated = FolderNames.normalize(name.replace(separator, FolderNames.DELIMITER));
        return !root.isEmpty() && FolderNames.isDescendant(translated, root) && translated.length() > root.length() + 1
                ? FolderNames.normalize(translated.substring(root.length() + 1))
                : translated;
    }
}
