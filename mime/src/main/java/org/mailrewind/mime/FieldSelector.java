package org.mailrewind.mime;

import java.io.ByteArrayOutputStream;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Copies header fields by name, ignoring letter case. The copies keep their order and their bytes. Immutable. */
public final class FieldSelector {
    private final Set<String> names;
    /** One bit per name length modulo 64. Most fields are not listed, and their length alone shows it. */
    private final long nameLengthMask;

    public FieldSelector(Collection<String> names) {
        this.names = names.stream().map(name -> name.toUpperCase(Locale.ROOT)).collect(Collectors.toSet());
        long mask = 0;
        for (String name : this.names) {
            mask |= 1L << name.length();
        }
        nameLengthMask = mask;
    }

    /** Returns the listed fields, without a blank line after them. */
    public byte[] copyListed(HeaderBlock headers) {
        return copyFields(headers, true);
    }

    /** Returns the other fields, without a blank line after them. */
    public byte[] copyUnlisted(HeaderBlock headers) {
        return copyFields(headers, false);
    }

    private byte[] copyFields(HeaderBlock headers, boolean listed) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(256);
        for (HeaderCursor cursor = headers.openCursor(); cursor.advance(); ) {
            if (isListed(cursor) == listed) {
                bytes.writeBytes(cursor.getField().getRawBytes());
            }
        }
        return bytes.toByteArray();
    }

    private boolean isListed(HeaderCursor cursor) {
        return (nameLengthMask & (1L << cursor.getNameLength())) != 0
                && names.contains(cursor.getField().getName().toUpperCase(Locale.ROOT));
    }
}
