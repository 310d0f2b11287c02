package org.mailrewind.store.kv;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ResourceErrors;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A failure of the local store. Unlike a refusal it differs between replicas, so it never becomes a command's result. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /**
     * The Java binding does not expose errno, so only the text tells damage from a lack of space or file descriptors: a
     * failed read of an open file, ENOENT, EIO, EUCLEAN and EBADMSG. {@link StorageEngine} has disabled its translation.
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
    private transient @Nullable ValuePointer damagedValue;

    public StorageException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    public static StorageException of(RocksDBException cause) {
        Status status = cause.getStatus();
        String message = String.valueOf(cause.getMessage());
        boolean corrupt = (status != null && status.getCode() == Status.Code.Corruption)
                || DAMAGE_MESSAGES.stream().anyMatch(message::contains);
        return new StorageException(corrupt ? Kind.CORRUPT : Kind.IO, "RocksDB: " + cause.getMessage(), cause);
    }

    public static StorageException of(Path file, IOException cause) {
        String message = String.valueOf(cause.getMessage());
        boolean corrupt = DAMAGE_MESSAGES.stream().anyMatch(message::contains);
        return new StorageException(corrupt ? Kind.CORRUPT : Kind.IO, "cannot access " + file + ": " + message, cause);
    }

    public static StorageException ofDamagedValue(Path file, ValuePointer pointer) {
        StorageException exception = new StorageException(
                Kind.CORRUPT, "the value at offset " + pointer.offset() + " of " + file + " fails its checksum", null);
        exception.damagedValue = pointer;
        return exception;
    }

    /** Returns the value whose checksum does not match, if that is the failure. A peer's copy can repair it. */
    public @Nullable ValuePointer getDamagedValue() {
        return damagedValue;
    }

    /** Returns whether a write failed for lack of space, which leaves the stored data intact. */
    public boolean isDiskFull() {
        return kind == Kind.IO && ResourceErrors.isDiskFull(this);
    }

    public Kind getKind() {
        return kind;
    }
}
