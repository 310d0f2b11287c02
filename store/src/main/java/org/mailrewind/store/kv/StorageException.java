package org.mailrewind.store.kv;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A failure of the local store. Unlike a refusal it differs between replicas, so it never becomes a command's result. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /**
     * The Java binding does not expose errno, so only the text tells damage from a lack of space or file descriptors: a
     * failed read of an open file, ENOENT, EIO, EUCLEAN and EBADMSG.
     */
    private static final List<String> DAMAGE_MESSAGES = List.of(
            "While pread",
            "No such file or directory",
            "Input/output error",
            "Structure needs cleaning",
            "Bad message");

    /** What failed. */
    public enum Kind {
        /** A checksum does not match, or a file is truncated, missing or unreadable. The replica must not serve. */
        CORRUPT,
        /** The database was closed or replaced by a checkpoint. */
        CLOSED,
        /** Any other I/O error. */
        IO
    }

    private final Kind kind;

    public StorageException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    static StorageException of(RocksDBException cause) {
        Status status = cause.getStatus();
        String message = String.valueOf(cause.getMessage());
        boolean corrupt = (status != null && status.getCode() == Status.Code.Corruption)
                || DAMAGE_MESSAGES.stream().anyMatch(message::contains);
        return new StorageException(corrupt ? Kind.CORRUPT : Kind.IO, "RocksDB: " + cause.getMessage(), cause);
    }

    public Kind getKind() {
        return kind;
    }
}
