package org.mailrewind.server.simulation;

import java.util.Random;
import java.util.function.IntFunction;

/** Decides at which logged steps a leader crashes. Steps are numbered from 0, over the coordinator and all shards. */
final class CrashPlan {
    /** What happens to a leader that is logging an entry. */
    enum Fate {
        SURVIVES,
        CRASHES_BEFORE_COMMIT,
        /** The entry takes effect, but its proposer never learns that. */
        CRASHES_AFTER_COMMIT
    }

    private final String description;
    private final IntFunction<Fate> fateOfStep;
    private int stepCount;
    private int crashCount;

    private CrashPlan(String description, IntFunction<Fate> fateOfStep) {
        this.description = description;
        this.fateOfStep = fateOfStep;
    }

    static CrashPlan createNone() {
        return new CrashPlan("no crash", _ -> Fate.SURVIVES);
    }

    static CrashPlan createAtStep(int crashStep, Fate fate) {
        return new CrashPlan(fate + " at step " + crashStep, step -> step == crashStep ? fate : Fate.SURVIVES);
    }

    /** Crashes at one step in five. */
    static CrashPlan createRandom(long seed) {
        Random random = new Random(~seed);
        return new CrashPlan("random crashes", _ -> switch (random.nextInt(10)) {
            case 0 -> Fate.CRASHES_BEFORE_COMMIT;
            case 1 -> Fate.CRASHES_AFTER_COMMIT;
            default -> Fate.SURVIVES;
        });
    }

    /** Returns a plan without crashes from step {@code endStep} on. */
    CrashPlan limitSteps(int endStep) {
        return new CrashPlan(
                description + " before step " + endStep,
                step -> step < endStep ? fateOfStep.apply(step) : Fate.SURVIVES);
    }

    Fate decideNextStep() {
        Fate fate = fateOfStep.apply(stepCount++);
        crashCount += fate == Fate.SURVIVES ? 0 : 1;
        return fate;
    }

    int getStepCount() {
        return stepCount;
    }

    int getCrashCount() {
        return crashCount;
    }

    @Override
    public String toString() {
        return description;
    }
}
