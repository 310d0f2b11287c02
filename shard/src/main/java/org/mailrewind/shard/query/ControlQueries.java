package org.mailrewind.shard.query;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.DeliveryCount;
import org.mailrewind.client.proto.GetDeliveryCounts;
import org.mailrewind.client.proto.GetHistory;
import org.mailrewind.client.proto.HistoryEntry;
import org.mailrewind.client.proto.ListAccounts;
import org.mailrewind.client.proto.Retention;
import org.mailrewind.client.proto.TestFilter;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.client.proto.VerdictChange;
import org.mailrewind.model.Address;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.DomainNames;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.machine.Points;
import org.mailrewind.shard.machine.Refusals;
import org.mailrewind.shard.machine.RepeatHeaders;
import org.mailrewind.shard.machine.TrackedIds;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.EmailReader;
import org.mailrewind.store.HeaderCursor;
import org.mailrewind.store.Horizon;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;

/** The reads of the control API. Each page takes a bounded time. */
public final class ControlQueries {
    private static final int ACCOUNT_PAGE_SIZE = 2000;

    /** The accounts that one page of aliases examines. An alias needs no read besides its account. */
    private static final int ALIAS_PAGE_SIZE = 10_000;
    /** Limits a page to about 5,000 entries. */
    private static final long HISTORY_ENTRY_COST_ROWS = 40;

    private record CountKey(long bucketStartMs, long filterVersion, String folder) {}

    private record VerdictKey(String oldFolder, String newFolder) {}

    private ControlQueries() {}

    public static ControlResponse answer(ShardReader shard, ControlRequest request) {
        return switch (request.getOperationCase()) {
            case GET_RETENTION -> getRetention(shard, request.getScope());
            case LIST_ACCOUNTS -> listAccounts(shard, request.getListAccounts(), request.getPage());
            case GET_HISTORY -> getHistory(shard, request.getGetHistory(), request.getPage());
            case FIND_DELIVERIES -> DeliverySearch.run(shard, request.getFindDeliveries(), request.getPage());
            case TRACE_MESSAGES -> TraceQuery.run(shard, request.getTraceMessages());
            case GET_DELIVERY_COUNTS -> getDeliveryCounts(shard, request.getGetDeliveryCounts());
            case GET_ACTIVITY -> ActivityQuery.run(shard, request.getGetActivity(), request.getPage());
            case TEST_FILTER -> testFilter(shard, request.getTestFilter(), request.getPage());
            default -> throw new IllegalArgumentException(request.getOperationCase() + " is not a known read");
        };
    }

    private static ControlResponse getRetention(ShardReader shard, UndoScope scope) {
        return ControlResponse.newBuilder()
                .setRetention(Retention.newBuilder()
                        .setHorizonMs(Points.findHorizon(shard, scope).timeMs())
                        .setHistoryBytes(shard.getRetainedBytes())
                        .setOverBudget(shard.isOverBudget())
                        .setMailboxCount(shard.getMailboxCount())
                        .setPosition(shard.getPosition()))
                .build();
    }

    private static ControlResponse listAccounts(ShardReader shard, ListAccounts request, ByteString page) {
        ControlResponse.Builder response = ControlResponse.newBuilder();
        int pageSize = request.getAliasesOnly() ? ALIAS_PAGE_SIZE : ACCOUNT_PAGE_SIZE;
        List<StoredAccount> accounts;
        if (request.getAddress().isEmpty()) {
            PageToken start = PageToken.parse(page);
            accounts = shard.listAccounts(start == null ? null : start.mailbox(), pageSize);
        } else {
            MailboxId id = MailboxId.of(new Address(request.getAddress()));
            StoredAccount account = shard.findAccount(id);
            response.setHadMailbox(account == null && shard.findHead(id) != null);
            accounts = account == null ? List.of() : List.of(account);
        }
        for (StoredAccount account : accounts) {
            if (request.getAliasesOnly() && !account.isAlias()) {
                continue;
            }
            if (!request.getDomain().isEmpty()
                    && !DomainNames.areEqual(
                            new Address(account.address()).getDomain(),
                            request.getDomain().toLowerCase(Locale.ROOT))) {
                continue;
            }
            StoredMailbox mailbox = shard.findMailbox(account.id());
            if (mailbox != null) {
                response.addAccounts(MailboxQueries.describe(account, mailbox));
            } else if (account.isAlias()) {
                response.addAccounts(
                        Account.newBuilder().setAddress(account.address()).setAliasOf(account.aliasOf()));
            }
        }
        if (accounts.size() == pageSize) {
            response.setNextPage(new PageToken(accounts.getLast().id(), PageToken.MAILBOX_END).toBytes());
        }
        return response.build();
    }

    private static ControlResponse getHistory(ShardReader shard, GetHistory request, ByteString page) {
        String address = request.getAddress();
        long startPosition =
                request.getSinceMs() <= shard.getHorizonMs() ? 0 : shard.getPositionBefore(request.getSinceMs());
        if (shard.findMailbox(MailboxId.of(new Address(address))) == null) {
            throw Refusals.createNoSuchMailbox(address);
        }
        ControlResponse.Builder response = ControlResponse.newBuilder();
        MailboxScan scan = new MailboxScan(shard);
        ByteString nextPage = scan.run(
                address,
                page,
                (_, mailbox, offset) -> scan.visitHistory(mailbox, Math.max(offset, startPosition), record -> {
                    HistoryEntry entry = HistoryEntries.toEntry(record, mailbox.getHistory());
                    response.addHistory(entry.toBuilder()
                            .addAllEmailIdSalts(entry.getEmailIdsList().stream()
                                    .map(mailbox.getShard()::getEmailIdSalt)
                                    .toList()));
                    scan.charge(HISTORY_ENTRY_COST_ROWS + record.getImagesCount());
                }));
        return response.setNextPage(nextPage).build();
    }

    private static ControlResponse getDeliveryCounts(ShardReader shard, GetDeliveryCounts request) {
        Map<CountKey, Long> counts = new LinkedHashMap<>();
        long untilMs = request.getUntilMs() == 0 ? Long.MAX_VALUE : request.getUntilMs();
        shard.visitDeliveryBuckets(Math.max(0, request.getSinceMs()), untilMs, bucket -> {
            long startMs = request.getBucketMs() <= 0
                    ? request.getSinceMs()
                    : bucket.startMs() - bucket.startMs() % request.getBucketMs();
            counts.merge(new CountKey(startMs, bucket.filterVersion(), bucket.folder()), bucket.count(), Long::sum);
        });
        ControlResponse.Builder response = ControlResponse.newBuilder();
        counts.forEach((key, count) -> response.addDeliveryCounts(DeliveryCount.newBuilder()
                .setBucketStartMs(key.bucketStartMs())
                .setFilterVersion(key.filterVersion())
                .setFolder(key.folder())
                .setCount(count)));
        return response.build();
    }

    private static ControlResponse testFilter(ShardReader shard, TestFilter request, ByteString page) {
        try (MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(ControlQueries.class)) {
            return testFilter(shard, request, page, FilterEvaluator.compileNew(request.getSource(), memory));
        }
    }

    private static ControlResponse testFilter(
            ShardReader shard, TestFilter request, ByteString page, SieveScript script) {
        Horizon horizon = Points.findHorizon(shard, request.getScope());
        long since = Math.max(
                request.hasSince() ? Points.resolveStart(shard, request.getSince(), horizon) : horizon.position(),
                request.hasRewindPoint() ? Points.resolveStart(shard, request.getRewindPoint(), horizon) : 0);
        long until = request.hasUntil() ? Points.resolve(shard, request.getUntil(), horizon) : Long.MAX_VALUE;
        Map<VerdictKey, Long> counts = new LinkedHashMap<>();
        Map<VerdictKey, Long> partlyChangedCounts = new LinkedHashMap<>();
        MailboxScan scan = new MailboxScan(shard);
        ByteString nextPage = scan.run("", page, (account, mailbox, offset) -> {
            long position = Math.max(offset, since);
            if (position >= until || !UndoScopes.contains(request.getScope(), account.address())) {
                return PageToken.MAILBOX_END;
            }
            TrackedIds trackedIds = new TrackedIds();
            Set<String> createdFolders = new HashSet<>();
            Predicate<String> folderExists = name -> {
                String folder = FolderNames.normalize(name);
                return createdFolders.contains(folder) || mailbox.getFolders().find(folder) != null;
            };
            EmailReader bodies = mailbox.getEmails().createReader();
            try (HeaderCursor headers = mailbox.getEmails().openHeaders(position)) {
                return scan.visitHistory(mailbox, position, record -> {
                    Deliver deliver = record.getVerb().getDeliver();
                    if (record.getVerb().hasDeliver()
                            && !deliver.getDuplicate()
                            && !deliver.getFollowsRefusal()
                            && record.getPosition() <= until) {
                        EmailId id = Verbs.getEmailId(record.getPosition(), deliver);
                        ByteBuffer header = headers.read(id);
                        Verdict verdict = FilterEvaluator.evaluateEdited(
                                script,
                                deliver.getEnvelope(),
                                deliver.getSizeBytes(),
                                RepeatHeaders.decodeHeader(deliver, header),
                                UnaryOperator.identity(),
                                bodies.openEmail(id, header),
                                folderExists,
                                trackedIds.startDelivery(mailbox, record.getPosition(), record.getTimeMs()),
                                () -> FilterEvaluator.selectFallbackVerdict(Deliveries.getSiteVerdict(deliver)));
                        scan.charge(10 + (script.readsBody() ? deliver.getSizeBytes() / 512 : 0));
                        VerdictKey key = new VerdictKey(
                                FilterEvaluator.getFirstFiledFolder(deliver),
                                FilterEvaluator.predictFirstFolder(verdict, folderExists));
                        verdict.getTargetsList().stream()
                                .filter(Target::getCreate)
                                .forEach(target -> createdFolders.add(FolderNames.normalize(target.getFolder())));
                        counts.merge(key, 1L, Long::sum);
                        if (key.oldFolder().equals(key.newFolder())
                                && FilterEvaluator.differsBeyondFirstFolder(
                                        Deliveries.getSiteVerdict(deliver), verdict)) {
                            partlyChangedCounts.merge(key, 1L, Long::sum);
                        }
                    }
                });
            }
        });
        ControlResponse.Builder response = ControlResponse.newBuilder().setNextPage(nextPage);
        counts.forEach((key, count) -> response.addVerdictChanges(VerdictChange.newBuilder()
                .setOldFolder(key.oldFolder())
                .setNewFolder(key.newFolder())
                .setPartlyChangedCount(partlyChangedCounts.getOrDefault(key, 0L))
                .setCount(count)));
        return response.build();
    }
}
