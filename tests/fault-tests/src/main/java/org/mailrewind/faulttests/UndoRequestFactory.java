package org.mailrewind.faulttests;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Repair;
import org.mailrewind.faulttests.workload.Incidents;
import org.mailrewind.faulttests.workload.MailboxSet;

/** Chooses the rewind point, scope and repair of each undo of one round. */
final class UndoRequestFactory {
    /** The clock difference above which {@code cluster status} reports a problem. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(1);

    private static final int NAMED_MAILBOX_INTERVAL = 3;

    private final AdminClient admin;
    private final MailboxSet mailboxes;
    private final Incidents incidents;

    UndoRequestFactory(AdminClient admin, MailboxSet mailboxes, Incidents incidents) {
        this.admin = admin;
        this.mailboxes = mailboxes;
        this.incidents = incidents;
    }

    /** The incidents and the fault before an undo. */
    interface Damage {
        void apply() throws IOException;
    }

    /** Applies {@code damage} within the range of a repair of {@code kind}, and returns that repair's requests. */
    UndoRequest createRequest(Repair.Kind kind, String roundStart, int generation, Damage damage) throws IOException {
        Map<String, Object> rewind = new HashMap<>(Map.of("to", roundStart));
        Map<String, Object> repair = new HashMap<>(Map.of("filter", EmailKind.buildFilter(generation)));
        Set<String> unaffectedAddresses = new HashSet<>();
        Interval since = switch (kind) {
            case SINCE_TIME -> addTime(rewind, "to");
            case BOUNDED -> addSnapshot(repair, "since");
            default -> Repair.BEGINNING;
        };
        damage.apply();
        Interval until = Repair.NEVER;
        switch (kind) {
            case FULL -> {
                repair.put("cancel_operations", incidents.listOperationsToCancel());
                repair.put("cancel_clients", incidents.listClientsToCancel());
            }
            case SCOPED -> unaffectedAddresses.addAll(addScope(rewind));
            case SINCE_TIME -> {}
            case BOUNDED -> until = addSnapshot(repair, "until");
            case REVERT ->
                repair = Map.of(
                        "revert_undos",
                        List.of(admin.get("/undo").required("id").asText()));
        }
        if (kind != Repair.Kind.FULL && incidents.isMailboxDeleted()) {
            unaffectedAddresses.add(mailboxes.deleted().address());
        }
        Map<String, ?> replacedRepair = Map.of(
                "filter",
                EmailKind.buildFilter(generation + EmailKind.REPLACED_FILTER_OFFSET),
                "cancel_operations",
                kind == Repair.Kind.SINCE_TIME ? List.of() : incidents.listPermanentOperations());
        return new UndoRequest(
                generation, rewind, repair, replacedRepair, new Repair(kind, since, until, unaffectedAddresses));
    }

    /** Puts the present time into {@code body}, and returns the period in which a shard may place it. */
    private Interval addTime(Map<String, Object> body, String key) {

        // A leader's clock may be ahead by the skew, and the point is moved back by the skew as well.
        Duration earlyMargin = MAX_CLOCK_SKEW.multipliedBy(2);
        Waits.sleep(earlyMargin);
        long startNanos = System.nanoTime() - earlyMargin.toNanos();
        body.put(key, Instant.now().truncatedTo(ChronoUnit.MILLIS).toString());
        Waits.sleep(MAX_CLOCK_SKEW);
        return Interval.endNow(startNanos);
    }

    /** Puts a new snapshot into {@code body}, and returns the period in which it was taken. */
    private Interval addSnapshot(Map<String, Object> body, String key) {
        String name = key + "-" + UUID.randomUUID();
        long startNanos = System.nanoTime();
        admin.post("/snapshots", Map.of("name", name));
        body.put(key, "snapshot:" + name);
        return Interval.endNow(startNanos);
    }

    /** Puts a scope into {@code rewind}, and returns the addresses outside it. */
    private List<String> addScope(Map<String, Object> rewind) {
        String busiest = mailboxes.getBusiest().address();
        String domain = busiest.substring(busiest.indexOf('@') + 1);
        List<String> named = new ArrayList<>();
        List<String> outside = new ArrayList<>();
        for (MailboxHistory mailbox : mailboxes.listAll()) {
            if (!mailbox.address().endsWith("@" + domain)) {
                ((named.size() + outside.size()) % NAMED_MAILBOX_INTERVAL == 0 ? named : outside)
                        .add(mailbox.address());
            }
        }
        rewind.put("domains", List.of(domain));
        rewind.put("mailboxes", named);
        return outside;
    }
}
