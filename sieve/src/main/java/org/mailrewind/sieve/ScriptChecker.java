package org.mailrewind.sieve;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.model.OwnerSequencer;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;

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

    /** A mailbox's present scripts. */
    public interface StoredScripts<E extends Exception> {
        /** Returns the cluster's level. */
        FeatureLevel getFeatureLevel();

        ScriptSet listScripts() throws E;

        String readSource(String name) throws E;
    }

    private record Summary(Set<String> includedNames, String warning) {}

    private ScriptChecker() {}

    /**
     * Checks a user's script, and that it fits the {@link ProgramLimits} with the stored scripts that it includes. Throws as
     * {@link #runCheck} does.
     *
     * @param name that of the script which {@code source} replaces, or empty
     * @return {@link UserScript#getWarning}
     */
    public static <E extends Exception> String checkUserScript(
            Object owner, String name, String source, boolean hasRelay, StoredScripts<E> stored)
            throws SieveSyntaxException, E {
        return checkUserScript(owner, name, source, hasRelay, false, stored);
    }

    /** With {@code isExported}, {@code source} comes from an export, and may have what only a new upload must not. */
    public static <E extends Exception> String checkUserScript(
            Object owner, String name, String source, boolean hasRelay, boolean isExported, StoredScripts<E> stored)
            throws SieveSyntaxException, E {
        ProgramLimits limits = new ProgramLimits();
        FeatureLevel level = stored.getFeatureLevel();
        Summary main = addScript(owner, source, hasRelay, !isExported, level, limits);
        Queue<String> pendingNames = new ArrayDeque<>(main.includedNames());
        if (pendingNames.isEmpty()) {
            return main.warning();
        }
        Set<String> uncheckedNames = stored.listScripts().getScriptsList().stream()
                .map(ScriptEntry::getName)
                .filter(storedName -> !storedName.equals(name))
                .collect(Collectors.toCollection(HashSet::new));
        while (!pendingNames.isEmpty()) {
            String includedName = pendingNames.remove();
            if (uncheckedNames.remove(includedName)) {
                try {
                    pendingNames.addAll(addScript(owner, stored.readSource(includedName), true, false, level, limits)
                            .includedNames());
                } catch (SieveSyntaxException e) {
                    throw new SieveSyntaxException(
                            1, 1, "in the included script \"" + includedName + "\": " + e.getMessage());
                }
            }
        }
        return main.warning();
    }

    private static Summary addScript(
            Object owner, String source, boolean hasRelay, boolean isUpload, FeatureLevel level, ProgramLimits limits)
            throws SieveSyntaxException {
        return runCheck(owner, memory -> {
            UserScript script = isUpload
                    ? UserScript.compileNew(source, hasRelay, level, memory)
                    : UserScript.compileAccepted(source, hasRelay, level, memory);
            try {
                limits.addScript(script);
            } catch (ProgramLimits.ExceededException e) {
                throw new SieveSyntaxException(1, 1, String.valueOf(e.getMessage()));
            }
            return new Summary(script.getIncludedNames(), script.getWarning());
        });
    }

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
