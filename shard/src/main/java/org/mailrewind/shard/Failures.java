package org.mailrewind.shard;

import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.raft.RaftException;
import org.mailrewind.store.kv.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies the exceptions of request handling, in one place. */
final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    private Failures() {}

    static Failure create(FailureCode code, String message) {
        return Failure.newBuilder().setCode(code).setMessage(message).build();
    }

    static Failure classify(Throwable failure) {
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
                case OverloadedException _ -> {
                    return create(FailureCode.FAILURE_CODE_OVERLOADED, message);
                }
                case IllegalArgumentException _ -> {
                    return create(FailureCode.FAILURE_CODE_INVALID_ARGUMENT, message);
                }
                // The replica is stopping or being rebuilt, possibly after the write had applied. Another one can
                // answer.
                case StorageException _, RejectedExecutionException _ -> {
                    return create(
                            FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN, "the replica is out of service: " + message);
                }
                default -> {}
            }
        }
        LOG.error("A request failed unexpectedly", failure);
        return create(FailureCode.FAILURE_CODE_INTERNAL, String.valueOf(failure));
    }

    static Optional<StorageException> findCorruption(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof StorageException storage && storage.getKind() == StorageException.Kind.CORRUPT) {
                return Optional.of(storage);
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
