package org.mailrewind.shard.undo.worker;

import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.mailrewind.sieve.UserScript;

/** Counts the steps of a user's scripts in one mailbox's replay, and lets a step that has stopped cancel them. */
final class ScriptWork implements LongConsumer {
    /** About a millisecond of work. */
    private static final long STEPS_PER_CANCELLATION_CHECK = 50_000;

    private static final long SLOW_STEP_COUNT = UserScript.MAX_STEP_COUNT / 2;

    private BooleanSupplier isCancelled = () -> false;
    private long stepCount;
    private long checkedStepCount;

    /** The check also applies after a catch-up, because the diff runs the scripts for its late forwards. */
    void setCancellationCheck(BooleanSupplier check) {
        isCancelled = check;
    }

    /** Returns whether the scripts have taken seconds. */
    boolean isSlow() {
        return stepCount > SLOW_STEP_COUNT;
    }

    @Override
    public void accept(long extraCount) {
        stepCount += extraCount;
        if (stepCount - checkedStepCount > STEPS_PER_CANCELLATION_CHECK) {
            checkedStepCount = stepCount;
            if (isCancelled.getAsBoolean()) {
                throw new CancellationException("the step has stopped");
            }
        }
    }
}
