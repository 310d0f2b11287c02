package org.mailrewind.store.kv;

import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A failure of the local store. Unlike a refusal it differs between replicas, so it never becomes a command's result. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** What failed. */
    public enum Kind {
        /** A checksum does not match, or a file is truncated or missing. The replica must not serve. */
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
        // The Java binding has no subcode for a missing file, so only the text tells it from a transient error.
        boolean corrupt = (status != null && status.getCode() == Status.Code.Corruption)
                || String.valueOf(cause.getMessage()).contains("No such file or directory");
        return new StorageException(corrupt ? Kind.CORRUPT : Kind.IO, "RocksDB: " + cause.getMessage(), cause);
    }

    public Kind getKind() {
        return kind;
    }
}
