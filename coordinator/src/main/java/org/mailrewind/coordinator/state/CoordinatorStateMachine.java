package org.mailrewind.coordinator.state;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.raft.StateMachine;

/** Connects {@link Commands} to a Raft group. The state is in memory, and a checkpoint is one file. */
public final class CoordinatorStateMachine implements StateMachine<Command, CoordinatorResponse> {
    private static final String CHECKPOINT_FILE = "coordinator-state.pb";

    /** Called on the apply thread; must not block. */
    public interface Listener {
        void onStateChange();

        void onLeaderStart();

        void onLeaderStop();
    }

    private final Listener listener;
    private volatile CoordinatorState state = CoordinatorState.getDefaultInstance();

    public CoordinatorStateMachine(Listener listener) {
        this.listener = listener;
    }

    /** Returns the state after the last applied command. Any thread may call. */
    public CoordinatorState getState() {
        return state;
    }

    @Override
    public long getAppliedIndex() {
        return 0;
    }

    @Override
    public CoordinatorResponse apply(long index, ByteString command, @Nullable Command attachment) {
        try {
            Commands.Outcome outcome =
                    Commands.apply(state, attachment != null ? attachment : Command.parseFrom(command));
            state = outcome.state();
            return outcome.response();
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException("coordinator log entry " + index + " is not a Command", e);
        }
    }

    @Override
    public void endBatch(long lastIndex) {
        listener.onStateChange();
    }

    @Override
    public void onLeaderStart(long term) {
        listener.onLeaderStart();
    }

    @Override
    public void onLeaderStop() {
        listener.onLeaderStop();
    }

    @Override
    public CompletableFuture<Void> writeCheckpoint(Path directory) throws IOException {
        Files.write(Files.createDirectories(directory).resolve(CHECKPOINT_FILE), state.toByteArray());
        return completedFuture(null);
    }

    @Override
    public void installCheckpoint(Path directory) throws IOException {
        state = CoordinatorState.parseFrom(Files.readAllBytes(directory.resolve(CHECKPOINT_FILE)));
        listener.onStateChange();
    }

    @Override
    public void reset() {
        state = CoordinatorState.getDefaultInstance();
    }
}
