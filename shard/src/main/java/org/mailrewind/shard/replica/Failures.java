package org.mailrewind.shard.replica;

import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.raft.RaftException;
import org.mailrewind.store.body.DamagedContentException;
import org.mailrewind.store.kv.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies the exceptions of request handling, in one place. */
public final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    private static final long IO_ERROR_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final AtomicLong NEXT_IO_ERROR_LOG_NANOS = new AtomicLong(System.nanoTime());

    private Failures() {}

    public static Failure create(FailureCode code, String message) {
        return Failure.newBuilder().setCode(code).setMessage(message).build();
    }

    public static Failure classify(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            String message = String.valueOf(cause.getMessage());
            switch (cause) {
                case RefusedException refusal -> {
                    return refusal.getFailure();
                }
                case RaftException raft -> {
                    Failure.Builder result = create(toCode(raft.getReason()), message).toBuilder();
                    raft.getLeaderHint().ifPresent(leader -> result.setLeader(leader.toString()));
                    return result.build();
                }
                case DamagedContentException _ -> {
                    return create(FailureCode.FAILURE_CODE_DAMAGED_EMAIL, message);
                }
                case OverloadedException _ -> {
                    return create(FailureCode.FAILURE_CODE_OVERLOADED, message);
                }
                case MemoryMeter.LimitExceededException _ -> {
                    LOG.warn("Refusing a request: {}", message);
                    return create(FailureCode.FAILURE_CODE_LIMIT_EXCEEDED, message);
                }
                case IllegalArgumentException _ -> {
                    return create(FailureCode.FAILURE_CODE_INVALID_ARGUMENT, message);
                }
                // The replica is stopping or being rebuilt, possibly after the write had applied. Another one can
                // answer.
                case StorageException _, RejectedExecutionException _ -> {
                    logIfIoError(cause);
                    return create(
                            FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN, "the replica is out of service: " + message);
                }
                default -> {}
            }
        }
        LOG.error("A request failed unexpectedly", failure);
        return create(FailureCode.FAILURE_CODE_INTERNAL, String.valueOf(failure));
    }

    /** A lack of file descriptors fails every request, and each is retried, so the rate is limited. */
    private static void logIfIoError(Throwable cause) {
        long nowNanos = System.nanoTime();
        long dueNanos = NEXT_IO_ERROR_LOG_NANOS.get();
        if (cause instanceof StorageException storage
                && storage.getKind() == StorageException.Kind.IO
                && nowNanos - dueNanos >= 0
                && NEXT_IO_ERROR_LOG_NANOS.compareAndSet(dueNanos, nowNanos + IO_ERROR_LOG_INTERVAL_NANOS)) {
            LOG.error("Requests are failing with an I/O error: {}", cause.getMessage());
        }
    }

    public static Optional<StorageException> findCorruption(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof StorageException storage && storage.getKind() == StorageException.Kind.CORRUPT) {
                return Optional.of(storage);
            }
        }
        return Optional.empty();
    }

    public static Optional<DamagedContentException> findDamagedContent(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof DamagedContentException damage) {
                return Optional.of(damage);
            }
        }
        return Optional.empty();
    }

    private static FailureCode toCode(RaftException.Reason reason) {
        return switch (reason) {
            case NOT_LEADER -> FailureCode.FAILURE_CODE_NOT_LEADER;
            case OVERLOADED -> FailureCode.FAILURE_CODE_OVERLOADED;
            case DISK_FULL -> FailureCode.FAILURE_CODE_DISK_FULL;
            case OUTCOME_UNKNOWN -> FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN;
        };
    }
}
