package org.mailrewind.systemtests.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.reference.Filter;
import org.mailrewind.systemtests.reference.Repair;
import org.mailrewind.systemtests.undo.ImapUser.Message;

/** Twenty overlapping undos under SMTP and IMAP traffic. After each, every mailbox must equal the reference model. */
class UndoCyclesIT {
    private static final int CYCLE_COUNT = 20;
    private static final int MAILBOX_COUNT = 12;
    private static final int MIN_ACTION_COUNT = 10;
    private static final Duration ACTION_INTERVAL = Duration.ofMillis(5);

    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start("--shards", "4");

    /** A snapshot, and each mailbox's last position before it. */
    private record RewindPoint(String name, Map<CycleModel, Long> positions) {}

    @AutoClose
    private final ExecutorService threads = Executors.newCachedThreadPool();

    private final Random random = new Random(1);
    private final List<CycleModel> models = new ArrayList<>();
    private final List<RewindPoint> points = new ArrayList<>();
    private final Map<Long, Filter> filtersByVersion = new HashMap<>();
    private final Map<CycleModel, Map<Long, Repair>> repairs = new HashMap<>();
    private ApiOperator operator;
    private long lastUndo;

    @Test
    void everyMailboxEqualsTheModelAfterEachUndo() throws Exception {
        operator = new ApiOperator(CLUSTER);
        for (String address : CLUSTER.createMailboxes(MAILBOX_COUNT)) {
            models.add(new CycleModel(new CycleUser(CLUSTER, address, models.size())));
            repairs.put(models.getLast(), new HashMap<>());
        }
        long changeCount = 0;
        for (int cycle = 0; cycle < CYCLE_COUNT; cycle++) {
            changeCount += runCycle().required("changes").asLong();
            compareMailboxes();
        }
        CLUSTER.run("undo", "verify");

        int forwardedWriteCount =
                models.stream().mapToInt(CycleModel::getForwardedWriteCount).sum();
        System.out.println(changeCount + " changes, " + forwardedWriteCount + " writes to forwarded UIDs");
        assertThat(changeCount).isPositive();
        assertThat(forwardedWriteCount).isPositive();
        for (CycleModel model : models) {
            model.user.close();
        }
    }

    /** Activates a faulty filter and repairs it from this or an earlier cycle's start. Returns the undo's status. */
    private JsonNode runCycle() throws Exception {
        Filter faultyFilter = pickFilter();
        String pointName = operator.setFilter(faultyFilter.toSieve());
        long faultyVersion = Long.parseLong(pointName.substring("filter:".length()));
        filtersByVersion.put(faultyVersion, faultyFilter);
        Map<CycleModel, Long> positions = new HashMap<>();
        models.forEach(model -> positions.put(model, model.getPosition()));
        points.add(new RewindPoint(pointName, positions));

        int earlierCycleCount = random.nextInt(3);
        RewindPoint point = points.get(Math.max(0, points.size() - 1 - earlierCycleCount));
        Filter filter = pickFilter();
        long revertedUndo = earlierCycleCount > 0 && random.nextBoolean() ? lastUndo : 0;
        List<String> revertedIds = revertedUndo == 0 ? List.of() : List.of("u" + revertedUndo);
        JsonNode status = runUnderTraffic(() ->
                operator.runUndo(Map.of("to", point.name(), "filter", filter.toSieve(), "revert_undos", revertedIds)));

        lastUndo = Long.parseLong(status.required("id").asText().substring(1));
        filtersByVersion.put(status.required("activated_filter_version").asLong(), filter);
        repairs.forEach((model, repairsByUndo) -> repairsByUndo.put(
                lastUndo,
                new Repair(
                        lastUndo,
                        point.positions().get(model),
                        0,
                        Long.MAX_VALUE,
                        filter,
                        faultyVersion,
                        Set.of(),
                        Set.of(),
                        revertedUndo == 0 ? List.of() : List.of(repairsByUndo.get(revertedUndo)))));
        return status;
    }

    /** Every user acts before, during and after {@code command}. */
    private JsonNode runUnderTraffic(Callable<JsonNode> command) throws Exception {
        runForEachModel(model -> runActions(model.user, MIN_ACTION_COUNT));
        AtomicBoolean done = new AtomicBoolean();
        Future<JsonNode> result = threads.submit(() -> {
            try {
                return command.call();
            } finally {
                done.set(true);
            }
        });
        runForEachModel(model -> {
            while (!done.get()) {
                model.user.runAction();
                Thread.sleep(ACTION_INTERVAL);
            }
            runActions(model.user, MIN_ACTION_COUNT);
        });
        return result.get();
    }

    private static void runActions(CycleUser user, int count) throws IOException {
        for (int index = 0; index < count; index++) {
            user.runAction();
        }
    }

    private void compareMailboxes() throws Exception {
        runForEachModel(model -> {
            List<Message> messages = model.user.listAllMessages();
            model.catchUp(operator.listVerbs(model.user.address), filtersByVersion, repairs.get(model));
            model.checkMessages(messages);
        });
    }

    private interface ModelTask {
        void run(CycleModel model) throws Exception;
    }

    private void runForEachModel(ModelTask task) throws Exception {
        List<Callable<Void>> calls = models.stream()
                .<Callable<Void>>map(model -> () -> {
                    task.run(model);
                    return null;
                })
                .toList();
        for (Future<Void> result : threads.invokeAll(calls)) {
            result.get();
        }
    }

    private Filter pickFilter() {
        return new Filter(Stream.generate(() -> random.nextInt(CycleUser.FOLDERS.size() + 1))
                .limit(CycleUser.CATEGORY_COUNT)
                .map(index -> CycleUser.FOLDERS.stream()
                        .skip(index)
                        .limit(1)
                        .map(folder -> new Filter.Target(folder, Set.of(), false))
                        .toList())
                .map(targets -> new Filter.Branch(targets, null, false))
                .toList());
    }
}
