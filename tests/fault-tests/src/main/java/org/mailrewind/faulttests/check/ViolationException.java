package org.mailrewind.faulttests.check;

/** A violation that the runner finds while it runs, and after which it cannot continue. */
public final class ViolationException extends RuntimeException {
    private final Promise promise;

    public ViolationException(Promise promise, String evidence) {
        super(evidence);
        this.promise = promise;
    }

    public Violation toViolation() {
        return new Violation(promise, String.valueOf(getMessage()));
    }
}
