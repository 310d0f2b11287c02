package org.mailrewind.backup.store;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;

/** The store has failed, or its content cannot serve a request. The message is for an operator. */
public class BackupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** An object is missing or does not decrypt, so a retry cannot help. */
    public static final class DamagedException extends BackupException {
        private static final long serialVersionUID = 1;

        public DamagedException(String message) {
            super(message, null);
        }
    }

    /** The store is unreachable or overloaded, so a retry may succeed. */
    public static final class TransientException extends BackupException {
        private static final long serialVersionUID = 1;

        public TransientException(String message, @Nullable Throwable cause) {
            super(message, cause);
        }
    }

    public BackupException(String message) {
        this(message, null);
    }

    public BackupException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    /** Returns the message for an operator, without the wrappers of futures. */
    public static String describeFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        if (cause != null && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
            return describeFailure(cause);
        }
        boolean isSelfContained = failure instanceof BackupException
                || failure instanceof RefusedException
                || failure instanceof UnavailableException;
        return isSelfContained ? String.valueOf(failure.getMessage()) : failure.toString();
    }
}
