package org.mailrewind.sieve;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.model.OwnerSequencer;

/** Compiles the scripts that requests bring on threads of its own, because a virtual thread would occupy its carrier. */
public final class ScriptChecker {
    private static final int MAX_CHECKS_PER_OWNER = 64;
    private static final OwnerSequencer SEQUENCER = new OwnerSequencer(MAX_CHECKS_PER_OWNER);
    private static final Executor THREADS = Executors.newFixedThreadPool(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8),
            Thread.ofPlatform().name("script-check-", 1).daemon().factory());

    /** Compiles one script, and returns what the caller needs of it. */
    public interface Check<T> {
        T compileScript(LongConsumer memory) throws SieveSyntaxException;
    }

    private ScriptChecker() {}

    /**
     * Blocks until {@code check} has run, after the earlier ones of {@code owner}. Its memory is reserved only meanwhile.
     *
     * @throws OverloadedException if {@code owner} has too many checks waiting, or other work holds the memory
     * @throws MemoryMeter.LimitExceededException if the heap is too small for the script
     */
    public static <T> T runCheck(Object owner, Check<T> check) throws SieveSyntaxException {
        try {
            return SEQUENCER
                    .submitTask(owner, () -> CompletableFuture.supplyAsync(() -> runReserved(owner, check), THREADS))
                    .join();
        } catch (CompletionException e) {
            switch (e.getCause()) {
                case SieveSyntaxException syntaxError -> throw syntaxError;
                case RuntimeException failure -> throw failure;
                case null, default -> throw e;
            }
        }
    }

    private static <T> T runReserved(Object owner, Check<T> check) {
        try (MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(owner)) {
            return check.compileScript(new MemoryMeter(memory));
        } catch (SieveSyntaxException e) {
            throw new CompletionException(e);
        }
    }
}
