package org.mailrewind.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.mailrewind.client.ControlClient;
import org.mailrewind.coordinator.driver.Coordinator;
import org.mailrewind.coordinator.driver.Scheduler;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.proto.CoordinatorRequest;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.state.CoordinatorStateMachine;

/** The real {@link Coordinator}. After a crash, a new one starts from the log while the old one runs on for a while. */
final class SimulatedCoordinator {
    private static final int MAX_ELECTION_MS = 500;
    private static final int MAX_DEPOSED_LIFETIME_MS = 3_000;

    private final EventQueue events;
    private final CrashPlan crashes;
    private final Coordinator.Options options;
    private final Consumer<CoordinatorState> stateChecker;
    private final List<ByteString> log = new ArrayList<>();
    private Coordinator coordinator;

    /** {@code stateChecker} sees the state after every logged command. */
    SimulatedCoordinator(
            EventQueue events,
            CrashPlan crashes,
            int shardCount,
            ControlClient shards,
            Consumer<CoordinatorState> stateChecker) {
        this.events = events;
        this.crashes = crashes;
        this.stateChecker = stateChecker;
        Topology topology = InitialTopology.create(
                List.of(NodeDescription.newBuilder()
                        .setName("simulated")
                        .setRpcAddress("simulated:1")
                        .build()),
                shardCount);
        options = new Coordinator.Options(new SimulatedScheduler(), shards, () -> topology, Duration.ofDays(1));
        coordinator = new Coordinator(options);
        startLeader();
    }

    CompletableFuture<CoordinatorResponse> handle(CoordinatorRequest request) {
        return coordinator.handle(request);
    }

    CoordinatorState getState() {
        return coordinator.getStateMachine().getState();
    }

    private void startLeader() {
        Coordinator next = new Coordinator(options);
        CoordinatorStateMachine machine = next.getStateMachine();
        log.forEach(entry -> machine.apply(0, entry, null));
        assertThat(machine.getState()).as("the state that the log rebuilds").isEqualTo(getState());
        coordinator = next;
        next.attach(new CrashingLeader<>(events, machine, _ -> crashes.decideNextStep(), this::recordEntry, () -> {
                    events.schedule(events.getRandom().nextInt(MAX_ELECTION_MS), this::startLeader);
                    events.schedule(events.getRandom().nextInt(MAX_DEPOSED_LIFETIME_MS), machine::onLeaderStop);
                })
                .getGroup());
    }

    private void recordEntry(ByteString entry) {
        log.add(entry);
        CoordinatorState state = getState();
        events.schedule(0, () -> stateChecker.accept(state));
    }

    private final class SimulatedScheduler implements Scheduler {
        @Override
        public long getTimeMs() {
            return events.getTimeMs();
        }

        @Override
        public long getMonotonicMs() {
            return events.getTimeMs();
        }

        @Override
        public void schedule(long delayMs, Runnable task) {
            events.schedule(delayMs, task);
        }
    }
}
