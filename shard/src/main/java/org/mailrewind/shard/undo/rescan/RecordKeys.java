package org.mailrewind.shard.undo.rescan;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.security.SecretBox;
import org.mailrewind.shard.proto.ScanRecord;

/** The present and earlier keys of the rspamd module. */
record RecordKeys(List<SecretBox> keys) {
    private static final byte FORMAT_VERSION = 1;

    /** The module's limit. */
    private static final int MAX_RECORD_BYTES = 1 << 20;

    boolean canDecrypt(ByteString encrypted) {
        return decryptBytes(encrypted) != null;
    }

    /** Returns null unless a module with one of the keys has written {@code encrypted}. */
    @Nullable
    ScanRecord decryptRecord(ByteString encrypted) throws IOException {
        byte[] compressed = decryptBytes(encrypted);
        if (compressed == null) {
            return null;
        }
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
            return ScanRecord.parseFrom(input.readNBytes(MAX_RECORD_BYTES));
        }
    }

    private byte @Nullable [] decryptBytes(ByteString encrypted) {
        if (encrypted.isEmpty() || encrypted.byteAt(0) != FORMAT_VERSION) {
            return null;
        }
        for (SecretBox key : keys) {
            byte[] plaintext = key.decrypt(encrypted.substring(1).toByteArray());
            if (plaintext != null) {
                return plaintext;
            }
        }
        return null;
    }
}
