package org.mailrewind.client;

import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;

/** The shard refused a request. Nothing was applied. */
public final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Failure failure;

    public RefusedException(FailureCode code, String message) {
        this(Failure.newBuilder().setCode(code).setMessage(message).build());
    }

    public RefusedException(Failure failure) {
        // Refusals are ordinary answers, so they skip the cost of a stack trace.
        super(failure.getMessage(), null, false, false);
        this.failure = failure;
    }

    public FailureCode getCode() {
        return failure.getCode();
    }

    public Failure getFailure() {
        return failure;
    }

    @Override
    public String getMessage() {
        return failure.getMessage();
    }
}
