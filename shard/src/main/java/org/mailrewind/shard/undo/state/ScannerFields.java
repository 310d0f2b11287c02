package org.mailrewind.shard.undo.state;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderCursor;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.shard.proto.ScanAnswer;

/** Knows the header fields that a spam scanner adds. */
public final class ScannerFields {
    private static final Pattern NAME = Pattern.compile("X-Spam|X-(Spam|Spamd|Rspamd)-.*", Pattern.CASE_INSENSITIVE);

    private ScannerFields() {}

    public static boolean isScannerField(String name) {
        return NAME.matcher(name).matches();
    }

    /** Returns the header block that Sieve sees of a rescanned email. */
    public static byte[] replace(byte[] header, ScanAnswer answer) {
        byte[] added = answer.getAddedFields().toByteArray();
        Set<String> replacedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        replacedNames.addAll(answer.getRemovedFieldNamesList());
        HeaderBlock.of(added).streamFields().forEach(field -> replacedNames.add(field.getName()));
        ByteArrayOutputStream result = new ByteArrayOutputStream(added.length + header.length);
        result.writeBytes(added);
        copyWithout(
                header, field -> isScannerField(field.getName()) || replacedNames.contains(field.getName()), result);
        return result.toByteArray();
    }

    /** Copies a header block or a whole email. {@code isRemoved} sees each header field once, in order. */
    public static void copyWithout(byte[] email, Predicate<HeaderField> isRemoved, ByteArrayOutputStream output) {
        int copiedEnd = 0;
        for (HeaderCursor cursor = HeaderBlock.of(email).openCursor(); cursor.advance(); ) {
            if (isRemoved.test(cursor.getField())) {
                output.write(email, copiedEnd, cursor.getStartOffset() - copiedEnd);
                copiedEnd = cursor.getEndOffset();
            }
        }
        output.write(email, copiedEnd, email.length - copiedEnd);
    }

    /** Returns the remaining bytes, and leaves the position unchanged. */
    public static byte[] copyBytes(ByteBuffer header) {
        byte[] bytes = new byte[header.remaining()];
        header.get(header.position(), bytes);
        return bytes;
    }
}
