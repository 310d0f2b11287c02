package org.mailrewind.sieve;

/** Applies the limits of one compilation to a {@link UserScript} and all scripts that it includes. Not thread-safe. */
public final class ProgramLimits {
    private final long maxSizeBytes;
    private final long maxStepCount;
    private long sizeBytes;
    private long stepCount;

    public ProgramLimits() {
        this(SieveScript.MAX_COMPILED_BYTES, SieveScript.MAX_COMPILE_STEP_COUNT);
    }

    public ProgramLimits(long maxSizeBytes, long maxStepCount) {
        this.maxSizeBytes = maxSizeBytes;
        this.maxStepCount = maxStepCount;
    }

    /** Throws {@link ExceededException} if the scripts so far exceed a limit. */
    public void addScript(UserScript script) {
        checkSize(script.getSizeBytes());
        sizeBytes += script.getSizeBytes();
        stepCount += script.getCompileStepCount();
        if (stepCount > maxStepCount) {
            throw new ExceededException("compiling the script and those that it includes takes more than "
                    + maxStepCount + " steps; use shorter :regex keys, and narrower character ranges in them");
        }
    }

    /** Throws {@link ExceededException} if a further script of {@code extraBytes} would not fit. */
    public void checkSize(long extraBytes) {
        if (sizeBytes + extraBytes > maxSizeBytes) {
            throw new ExceededException("compiled, the script and those that it includes exceed " + (maxSizeBytes >> 20)
                    + " MiB; use fewer counted repetitions in :regex keys, and :is for long lists");
        }
    }

    /** The message names the limit. */
    public static final class ExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ExceededException(String message) {
            super(message, null, false, false);
        }
    }
}
