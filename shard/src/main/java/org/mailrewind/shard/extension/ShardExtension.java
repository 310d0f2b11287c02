package org.mailrewind.shard.extension;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;

/**
 * The part of one replica that runs undos. Its replicated state lives in its own rows and never in fields, because a
 * command can be rolled back and a checkpoint can replace the store of a follower at any time.
 *
 * @param <R> the result of applying one of its commands
 */
public interface ShardExtension<R> {
    /** Creates the extension of one replica. It must not call {@code context} before it has been called itself. */
    @FunctionalInterface
    interface Factory<R> {
        ShardExtension<R> create(ShardContext<R> context);
    }

    /**
     * Applies a command from {@link ShardContext#propose}, deterministically, on the apply thread of every replica.
     * An exception rolls the command back and fails its future; a {@code RefusedException} is not logged as an error.
     * A command with an unknown part must throw {@code HaltException}, as {@code LogRecords.parseRecord} does.
     */
    R apply(ByteString command, ShardTransaction transaction);

    /**
     * Answers {@code direct_undo} and {@code inspect_undo} on the leader. Runs on an I/O thread and must not block. The
     * future may fail with {@code RefusedException} or {@code RaftException}, which become the response's failure.
     */
    CompletableFuture<ControlResponse> handle(ControlRequest request);

    /** Answers {@link ShardContext#callFollower}. Runs on an I/O thread and must not block. */
    CompletableFuture<ByteString> handleLeaderCall(ByteString request);

    /** Runs on the apply thread. A view opened from now on holds every entry of earlier terms. */
    void onLeaderStart(long term);

    /** Runs on the apply thread. Workers must stop and close their views; this call must not wait for them. */
    void onLeaderStop();

    /** Frees what the extension keeps in memory. The replica has stopped. */
    void close();
}
