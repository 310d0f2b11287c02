package org.mailrewind.coordinator.state;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.raft.HaltException;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.raft.StateMachine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects {@link Commands} to a Raft group. The state is in memory, and a checkpoint is one file. */
public final class CoordinatorStateMachine implements StateMachine<Command, CoordinatorResponse> {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorStateMachine.class);
    private static final String CHECKPOINT_FILE = "coordinator-state.pb";

    /** Called on the apply thread; must not block. */
    public interface Listener {
        void onStateChange();

        void onLeaderStart();

        void onLeaderStop();
    }

    private final Listener listener;
    private final AtomicInteger failedCommandCount = new AtomicInteger();
    private volatile CoordinatorState state = CoordinatorState.getDefaultInstance();

    public CoordinatorStateMachine(Listener listener) {
        this.listener = listener;
    }

    /** Returns the state after the last applied command. Any thread may call. */
    public CoordinatorState getState() {
        return state;
    }

    /** Returns how many commands have thrown something other than a refusal. Any thread may call. */
    public int getFailedCommandCount() {
        return failedCommandCount.get();
    }

    @Override
    public long getAppliedIndex() {
        return 0;
    }

    @Override
    public CoordinatorResponse apply(long index, ByteString command, @Nullable Command attachment) {
        Command parsed = attachment != null ? attachment : LogRecords.parseRecord(Command.parser(), command);
        LogRecords.parseFeatureLevel(parsed.getBootstrap().getFeatureLevel());
        try {
            Commands.Outcome outcome = Commands.apply(state, parsed);
            state = outcome.state();
            return outcome.response();
        } catch (HaltException e) {
            throw e;
        } catch (RuntimeException e) {
            // A bug that one command triggers fails on every replica alike, so it costs that command and not the group.
            LOG.error("The {} command at index {} failed and changed nothing", parsed.getKindCase(), index, e);
            failedCommandCount.incrementAndGet();
            return CoordinatorResponse.newBuilder()
                    .setFailure(Failure.newBuilder()
                            .setCode(FailureCode.FAILURE_CODE_INTERNAL)
                            .setMessage("the command failed and changed nothing: " + e))
                    .build();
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
        CoordinatorState stored = LogRecords.parseRecord(
                CoordinatorState.parser(), ByteString.copyFrom(Files.readAllBytes(directory.resolve(CHECKPOINT_FILE))));
        LogRecords.parseFeatureLevel(stored.getTopology().getFeatureLevel());
        state = stored;
        listener.onStateChange();
    }

    @Override
    public void reset() {
        state = CoordinatorState.getDefaultInstance();
    }
}
