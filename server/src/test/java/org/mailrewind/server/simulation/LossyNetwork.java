package org.mailrewind.server.simulation;

import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.mailrewind.client.ControlClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.raft.RaftException;

/** Loses, repeats and delays messages, some of them for longer than an undo takes. */
final class LossyNetwork {
    private static final double LOSS_PROBABILITY = 0.08;
    private static final double REPEAT_PROBABILITY = 0.15;
    private static final double LONG_DELAY_PROBABILITY = 0.08;
    private static final int TIMEOUT_MS = 200;
    private static final int MAX_LONG_DELAY_MS = 5_000;

    private final EventQueue events;
    private final Random random;

    LossyNetwork(EventQueue events) {
        this.events = events;
        this.random = events.getRandom();
    }

    /** Runs {@code handler} any number of times. The result fails as a real {@link ControlClient}'s does. */
    <R> CompletableFuture<R> call(Supplier<CompletableFuture<R>> handler) {
        CompletableFuture<R> result = new CompletableFuture<>();
        events.schedule(TIMEOUT_MS, () -> result.completeExceptionally(new UnavailableException("timeout", true)));
        do {
            send(() -> handler.get().whenComplete((response, error) -> send(() -> complete(result, response, error))));
        } while (random.nextDouble() < REPEAT_PROBABILITY);
        return result;
    }

    private void send(Runnable delivery) {
        if (random.nextDouble() >= LOSS_PROBABILITY) {
            events.schedule(
                    random.nextInt(random.nextDouble() < LONG_DELAY_PROBABILITY ? MAX_LONG_DELAY_MS : 20), delivery);
        }
    }

    private <R> void complete(CompletableFuture<R> result, R response, Throwable error) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        switch (cause) {
            case null -> result.complete(response);
            case RefusedException refusal -> result.completeExceptionally(refusal);
            case RaftException _ -> result.completeExceptionally(new UnavailableException("no leader", true));
            default ->
                events.schedule(0, () -> {
                    throw new AssertionError("A handler failed", cause);
                });
        }
    }
}
