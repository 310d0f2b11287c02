package org.mailrewind.shard.filter;

import java.util.function.LongConsumer;

/** Aborts a filter run that is too long for its present thread pool. It never changes a verdict. Not thread-safe. */
public final class StepAllowance implements LongConsumer {
    private final long maxStepCount;
    private long stepCount;

    public StepAllowance(long maxStepCount) {
        this.maxStepCount = maxStepCount;
    }

    /** Returns the steps that have been allowed. */
    public long getStepCount() {
        return stepCount;
    }

    @Override
    public void accept(long extraCount) {
        if (extraCount > maxStepCount - stepCount) {
            throw new ExceededException();
        }
        stepCount += extraCount;
    }

    /** The run has had no effect, and must start again on the next pool. */
    public static final class ExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;

        public ExceededException() {
            super("the filter run exceeds its step allowance", null, false, false);
        }

        /** Returns whether the failure of a future is this exception. */
        public static boolean isCauseOf(Throwable failure) {
            return failure instanceof ExceededException || failure.getCause() instanceof ExceededException;
        }
    }
}
