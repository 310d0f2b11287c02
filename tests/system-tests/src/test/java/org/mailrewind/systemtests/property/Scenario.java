package org.mailrewind.systemtests.property;

import static org.mailrewind.systemtests.property.Checker.DELIVERIES_EQUAL_REPAIRED_FILTER;
import static org.mailrewind.systemtests.property.Checker.EMPTY_REPAIR_CHANGES_NOTHING;
import static org.mailrewind.systemtests.property.Checker.HISTORY_KEEPS_ORDER;
import static org.mailrewind.systemtests.property.Checker.REPEATED_UNDO_CHANGES_NOTHING;
import static org.mailrewind.systemtests.property.Checker.REWIND_POINT_IS_IRRELEVANT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.GetHistory;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.ShardView;
import org.mailrewind.systemtests.property.MailboxActions.Email;
import org.mailrewind.systemtests.property.UndoPlan.KnownPoint;
import org.mailrewind.systemtests.reference.Contents;
import org.mailrewind.systemtests.reference.Filter;
import org.mailrewind.systemtests.reference.Placement;
import org.mailrewind.systemtests.reference.Repair;
import org.mailrewind.systemtests.reference.Rule;

/** One seed: a new shard whose mailboxes each get a random history, under one random sequence of undos. */
final class Scenario {
    private static final List<FeatureLevel> EARLIER_LEVELS = Stream.of(FeatureLevel.values())
            .filter(level -> level != FeatureLevel.LATEST)
            .toList();

    static final int HISTORY_COUNT = 25;

    private final SteppedShard shard;
    private final Choices choices;
    private final Set<Rule> disabledRules;
    private final Statistics statistics;
    private final Operator operator;
    private final List<RandomUser> users = new ArrayList<>();
    private final List<Repair> repairs = new ArrayList<>();

    private int remainingInterferenceCount;

    private boolean expiresHistory;

    private Scenario(SteppedShard shard, Choices choices, Set<Rule> disabledRules, Statistics statistics) {
        this.shard = shard;
        this.choices = choices;
        this.disabledRules = disabledRules;
        this.statistics = statistics;
        operator = new Operator(shard, statistics);
    }

    /**
     * @param seed if negative, history also expires between the undos
     * @param disabledRules the rules that the model leaves out
     */
    static void run(long seed, Path directory, Set<Rule> disabledRules, Statistics statistics) throws IOException {
        Choices choices = new Choices(seed);
        int maxInlineChangeCount = choices.pickOne(List.of(0, 2, 256, 256));
        var options = new UndoOptions(1, choices.withPercent(75) ? 64 << 20 : 0, maxInlineChangeCount);
        FeatureLevel level = choices.withPercent(30) ? choices.pickOne(EARLIER_LEVELS) : FeatureLevel.LATEST;
        try (SteppedShard shard = new SteppedShard(directory, options, level)) {
            Scenario scenario = new Scenario(shard, choices, disabledRules, statistics);
            scenario.expiresHistory = seed < 0;
            try {
                scenario.runHistories();
            } catch (AssertionError | RuntimeException e) {
                e.addSuppressed(
                        new AssertionError("seed " + seed + ", " + level + ", " + options + ", " + scenario.repairs));
                throw e;
            }
        }
    }

    private void runHistories() {
        IntStream.range(0, HISTORY_COUNT).forEach(index -> users.add(createUser("user" + index + "@d" + index % 2)));
        operator.createSnapshot();
        forEachUser(user -> user.actions.createFolder("Work"));
        for (int undoCount = 2 + choices.pickBelow(3); undoCount > 0; undoCount--) {
            for (int phaseCount = 1 + choices.pickBelow(3); phaseCount > 0; phaseCount--) {
                runOperatorAction();
                runTraffic(7);
            }
            finishUpgrade();
            if (expiresHistory) {
                expireHistory();
            }
            runUndo();
        }
        runTraffic(7);
        checkEmptyRepair();
        forEachUser(this::checkHistory);
        checkDeliveriesOnly();
        statistics.add("histories", HISTORY_COUNT);
    }

    private void expireHistory() {
        List<KnownPoint> timePoints = operator.points.stream()
                .filter(known -> known.point().hasTimeMs())
                .toList();
        if (!timePoints.isEmpty() && choices.withPercent(70)) {
            operator.expireHistory(choices.withPercent(70) ? timePoints.getLast() : choices.pickOne(timePoints));
            try (ShardView view = shard.openView()) {
                List<RandomUser> reclaimed = users.stream()
                        .filter(user -> view.findMailbox(user.mailbox.id) == null)
                        .toList();
                reclaimed.forEach(user -> HISTORY_KEEPS_ORDER.check(
                        user.mailbox.model.isDeleted(),
                        () -> user.mailbox.address + " has expired without a deletion"));
                users.removeAll(reclaimed);
            }
            runTraffic(4);
        }
    }

    /** Until then the shard logs verbs as an earlier release did, and refuses undos. */
    private void finishUpgrade() {
        if (shard.getFeatureLevel() != FeatureLevel.LATEST) {
            statistics.count("upgrades");
            shard.setFeatureLevel(FeatureLevel.LATEST);
            runTraffic(4);
        }
    }

    private RandomUser createUser(String address) {
        operator.createMailbox(address);
        return new RandomUser(new MailboxUnderTest(shard, address, disabledRules), choices, statistics);
    }

    private void runOperatorAction() {
        if (choices.withPercent(55)) {
            // The model tracks the ids of `duplicate` tests as release 0.3.0 and later do.
            operator.activateFilter(choices.pickFilter(shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)));
        } else {
            operator.createSnapshot();
        }
        if (choices.withPercent(20)) {
            String folder = choices.pickFolder();
            long operationId = operator.purgeFolder(folder, "");
            users.forEach(user -> user.actions.logPurge(operationId, folder));
        }
        MailboxUnderTest mailbox = choices.pickOne(users).mailbox;
        if (choices.withPercent(30) && !mailbox.model.isDeleted()) {
            operator.deleteMailbox(mailbox);
        }
    }

    private void runTraffic(int maxActionCount) {
        if (choices.withPercent(50)) {
            shard.runMaintenance();
        }
        for (RandomUser user : users) {
            for (int count = choices.pickBelow(maxActionCount + 1); count > 0; count--) {
                user.runAction(operator.getActiveFilter(), false);
            }
        }
    }

    /** Runs between two tasks of the undo engine. */
    private void interfere() {
        List<RandomUser> usersInCutover = users.stream()
                .filter(user -> shard.getProposedMailboxes().contains(user.mailbox.id))
                .toList();
        if (remainingInterferenceCount > 0 && choices.withPercent(35)) {
            remainingInterferenceCount--;
            RandomUser user = choices.pickOne(usersInCutover.isEmpty() ? users : usersInCutover);
            user.runAction(operator.getActiveFilter(), shard.isHeld(user.mailbox.id));
        }
        if (choices.withPercent(2)) {
            shard.runMaintenance();
        }
        if (choices.pickBelow(300) == 0) {
            shard.changeLeader();
            statistics.count("leader changes");
        }
    }

    private void runUndo() {
        UndoPlan plan = pickPlan(choices.pickOne(operator.points), pickScope());
        boolean hasInterference = choices.withPercent(60);
        Runnable interference = hasInterference ? this::interfere : () -> {};
        remainingInterferenceCount = 3 * HISTORY_COUNT;
        List<RandomUser> usersOverQuota = List.copyOf(choices.pickSubset(users, 10));
        setOverQuota(usersOverQuota, true);
        if (choices.withPercent(25)) {
            checkEarlierRewindPoint(plan);
        }

        long undo = operator.rewind(plan);
        if (choices.withPercent(15)) {
            operator.replay(pickPlan(plan.rewindPoint(), plan.scope()), interference);
        }
        Repair repair = plan.toModel(undo, operator.getActiveFilter().version());
        repairs.add(repair);
        operator.replay(plan, interference);
        for (MailboxUnderTest mailbox : choices.pickSubset(listMailboxesInScope(plan), 10)) {
            mailbox.runStep(() -> checkReport(mailbox, repair));
        }
        boolean superseded = choices.withPercent(10);
        if (superseded) {
            operator.activateFilter(choices.pickFilter(true));
        }
        runTraffic(2);
        if (!superseded && plan.filter() != null && plan.until() == null && choices.withPercent(70)) {
            operator.assignFilterVersion(plan.filter());
        }
        List<MailboxUnderTest> skipped =
                choices.withPercent(15) ? List.copyOf(choices.pickSubset(listMailboxesInScope(plan), 30)) : List.of();
        operator.commit(plan, repair, listMailboxesInScope(plan), skipped, interference);
        statistics.add("skipped mailboxes", skipped.size());

        if (choices.withPercent(20)) {
            checkNoChanges(EMPTY_REPAIR_CHANGES_NOTHING, operator.verify(plan, interference));
        }
        // Later verbs would be in the range of the repetition only.
        if (!hasInterference && !superseded && skipped.isEmpty()) {
            checkNoChanges(REPEATED_UNDO_CHANGES_NOTHING, previewUndo(plan));
            statistics.count("repeated undos");
        }
        setOverQuota(usersOverQuota, false);
    }

    private UndoPlan pickPlan(KnownPoint rewindPoint, UndoScope scope) {
        Set<Long> operations = new TreeSet<>(choices.pickSubset(operator.operationPositions.keySet(), 50));
        operations.removeIf(operation -> operator.operationPositions.get(operation) < rewindPoint.position());
        return new UndoPlan(
                rewindPoint,
                scope,
                choices.withPercent(75) ? choices.pickFilter(true) : null,
                choices.withPercent(20) ? choices.pickOne(operator.points) : null,
                choices.withPercent(20) ? choices.pickOne(operator.points) : null,
                operations,
                choices.pickSubset(Choices.CLIENTS, 12),
                List.copyOf(choices.pickSubset(operator.committedRepairs, 25)));
    }

    private UndoScope pickScope() {
        UndoScope.Builder scope = UndoScope.newBuilder();
        if (choices.withPercent(15)) {
            scope.addDomains("d" + choices.pickBelow(2));
        }
        if (choices.withPercent(15)) {
            choices.pickSubset(users, 50).forEach(user -> scope.addAddresses(user.mailbox.address));
        }
        return scope.build();
    }

    private UndoTotals previewUndo(UndoPlan plan) {
        operator.rewind(plan);
        UndoTotals totals = operator.replay(plan, () -> {});
        operator.abort(plan);
        return totals;
    }

    private void checkEarlierRewindPoint(UndoPlan plan) {
        int pointIndex = operator.points.indexOf(plan.rewindPoint());
        UndoPlan earlierPlan = plan.withEarlierRewindPoint(operator.points.get(choices.pickBelow(pointIndex + 1)));
        REWIND_POINT_IS_IRRELEVANT.checkEqual(listReports(earlierPlan), listReports(plan), "the reports");
        statistics.count("earlier rewind points");
    }

    private List<NoticeRecords> listReports(UndoPlan plan) {
        operator.rewind(plan);
        operator.replay(plan, () -> {});
        List<NoticeRecords> reports = listMailboxesInScope(plan).stream()
                .map(operator::readReport)
                .map(report -> new NoticeRecords(0, report.changes(), report.folderChanges()))
                .toList();
        operator.abort(plan);
        return reports;
    }

    private void checkReport(MailboxUnderTest mailbox, Repair repair) {
        operator.readReport(mailbox)
                .checkEqualsModel(repair.undo(), mailbox.model.previewUndo(repair), "the report before the commit");
    }

    private void checkEmptyRepair() {
        UndoPlan plan = UndoPlan.ofFilter(choices.pickOne(operator.points), UndoScope.getDefaultInstance(), null);
        checkNoChanges(EMPTY_REPAIR_CHANGES_NOTHING, previewUndo(plan));
    }

    private static void checkNoChanges(Checker checker, UndoTotals totals) {
        checker.check(totals.getMailboxesChanged() == 0, totals::toString);
    }

    /** No undo has edited the history: it is still the acknowledged verbs, in their order. */
    private void checkHistory(RandomUser user) {
        List<String> actual = new ArrayList<>();
        var request = ControlRequest.newBuilder()
                .setGetHistory(GetHistory.newBuilder().setAddress(user.mailbox.address));
        do {
            ControlResponse response = shard.call(request);
            response.getHistoryList().forEach(entry -> actual.add(entry.getPosition() + entry.getVerb()));
            request.setPage(response.getNextPage());
        } while (!request.getPage().isEmpty());
        long horizonPosition = user.mailbox.readHorizonPosition();
        HISTORY_KEEPS_ORDER.check(
                operator.isValidHorizon(horizonPosition), () -> "no undo holds the horizon at " + horizonPosition);
        List<String> expected = user.mailbox.model.getHistory().stream()
                .filter(entry -> entry.position() > horizonPosition)
                .map(entry -> entry.position() + entry.verb().getName())
                .toList();
        HISTORY_KEEPS_ORDER.checkEqual(actual, expected, "the history");
        user.mailbox.compareAfter(() -> {});
        statistics.add("verbs", actual.size());
    }

    /** Two new mailboxes get the same emails: one before an undo repairs the filter, the other after it. */
    private void checkDeliveriesOnly() {
        RandomUser repaired = createUser("repaired@d2");
        RandomUser control = createUser("control@d2");
        repaired.actions.createFolder("Work");
        control.actions.createFolder("Work");
        operator.activateFilter(choices.pickFilter(true));
        KnownPoint rewindPoint = operator.points.getLast();
        List<Email> emails = new ArrayList<>();
        while (emails.size() < 8) {
            emails.add(repaired.pickEmail(30));
            repaired.actions.deliverEmail(emails.getLast(), operator.getActiveFilter());
        }

        Filter filter = choices.pickFilter(true);
        UndoScope scope =
                UndoScope.newBuilder().addAddresses(repaired.mailbox.address).build();
        UndoPlan plan = UndoPlan.ofFilter(rewindPoint, scope, filter);
        Repair repair =
                plan.toModel(operator.rewind(plan), operator.getActiveFilter().version());
        operator.replay(plan, () -> {});
        operator.assignFilterVersion(filter);
        operator.commit(plan, repair, List.of(repaired.mailbox), List.of(), () -> {});
        emails.forEach(email -> control.actions.deliverEmail(email, operator.getActiveFilter()));
        DELIVERIES_EQUAL_REPAIRED_FILTER.checkEqual(
                describeDeliveredMail(repaired), describeDeliveredMail(control), "the mailbox");
    }

    /** Leaves out the notice and the ids, which differ between mailboxes. */
    private static List<String> describeDeliveredMail(RandomUser user) {
        Contents contents = user.mailbox.getObservation().contents();
        List<String> lines = new ArrayList<>(contents.folders());
        contents.messages().values().stream()
                .filter(message -> !message.flags().contains(Placement.NOTICE))
                .forEach(message ->
                        lines.add(user.actions.getEmail(message.emailId()) + message.folder() + message.flags()));
        return lines.stream().sorted().toList();
    }

    private void setOverQuota(List<RandomUser> selectedUsers, boolean overQuota) {
        for (RandomUser user : selectedUsers) {
            if (!user.mailbox.model.isDeleted()) {
                operator.setQuota(user.mailbox, overQuota ? 1 : 0);
                user.setOverQuota(overQuota);
            }
        }
    }

    private List<MailboxUnderTest> listMailboxesInScope(UndoPlan plan) {
        return users.stream()
                .map(user -> user.mailbox)
                .filter(mailbox -> plan.isInScope(mailbox.address))
                .toList();
    }

    private void forEachUser(Consumer<RandomUser> action) {
        users.forEach(user -> user.mailbox.runStep(() -> action.accept(user)));
    }
}
