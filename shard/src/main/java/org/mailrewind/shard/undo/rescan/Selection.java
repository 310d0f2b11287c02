package org.mailrewind.shard.undo.rescan;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.RescanProgress;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.PositionRange;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.proto.ScannedEmail;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.ScannerFields;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.sieve.SieveSyntaxException;
import org.mailrewind.store.ReplayReader;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;

/**
 * One pass over a shard's history that finds the deliveries of a rescan, and groups those of the same email by a hash.
 * To bound memory it keeps only a range of hashes; a further pass continues at {@link #getEndHash}.
 */
final class Selection {
    /** Hashes are below this. */
    static final long HASH_LIMIT = 1L << 62;

    private static final int MAILBOXES_PER_VIEW = 64;

    /** The history record of a selected delivery. */
    record Delivery(long mailboxId, long position) {}

    private record ConditionKey(String source) {}

    private final UndoState state;
    private final ConditionKey condition;
    private final int maxDeliveryCount;
    private final long startHash;
    private final PositionRange range;
    private final NavigableMap<Long, List<Delivery>> groupsByHash = new TreeMap<>();
    private final NavigableMap<Long, Long> excludedIdsByHash = new TreeMap<>();
    private long endHash = HASH_LIMIT;
    private int keptCount;
    private long selectedCount;
    private long unknownClientCount;

    Selection(UndoState state, long startHash, int maxDeliveryCount) {
        this.state = state;
        this.startHash = startHash;
        this.maxDeliveryCount = maxDeliveryCount;
        condition = new ConditionKey(state.getRepair().getRepair().getRescan().getCondition());
        range = ShardPlan.getRescanRange(state.getRepair());
    }

    private SieveScript compileCondition(LongConsumer memory) {
        try {
            return SieveScript.compileTest(condition.source(), memory);
        } catch (SieveSyntaxException e) {
            throw new IllegalArgumentException("the rescan's condition is invalid: " + e.getMessage(), e);
        }
    }

    /** Throws {@link CancellationException} once {@code isStopped} returns true. */
    Selection read(ShardContext shard, BooleanSupplier isStopped) {
        MailboxId lastId = null;
        while (true) {
            try (ShardView view = shard.openView()) {
                List<StoredAccount> accounts = view.listAccounts(lastId, MAILBOXES_PER_VIEW);
                if (accounts.isEmpty()) {
                    return this;
                }
                for (StoredAccount account : accounts) {
                    StoredMailbox mailbox = isInScope(account.address()) ? view.findMailbox(account.id()) : null;
                    if (mailbox != null && mailbox.getVersion() > range.after()) {
                        readMailbox(mailbox, isStopped);
                    }
                }
                lastId = accounts.getLast().id();
            }
        }
    }

    /** Returns the groups in an order that is random with respect to size, mailbox and time. */
    Collection<List<Delivery>> getGroups() {
        return groupsByHash.values();
    }

    /** Returns this pass's deliveries that have neither a scan record nor a known client, in batches for the log. */
    List<ScannedEmail> listExclusions() {
        return excludedIdsByHash.values().stream()
                .gather(Gatherers.windowFixed(AnswerBuffer.MAX_DELIVERY_COUNT))
                .map(emailIds -> ScannedEmail.newBuilder()
                        .addAllEmailIds(emailIds)
                        .setAnswer(ScanAnswer.newBuilder().setExclusionReason(SmtpClient.UNKNOWN_REASON))
                        .build())
                .toList();
    }

    long getEndHash() {
        return endHash;
    }

    /** Returns the counts of the whole shard. Scans are extrapolated from this pass's share of the remaining hashes. */
    RescanProgress computeCounts(long earlierGroupCount) {
        double share = (double) (endHash - startHash) / (double) (HASH_LIMIT - startHash);
        return RescanProgress.newBuilder()
                .setCounted(true)
                .setSelectedDeliveries(selectedCount)
                .setUnknownClientDeliveries(unknownClientCount)
                .setScansTotal(Math.min(selectedCount, earlierGroupCount + Math.round(groupsByHash.size() / share)))
                .build();
    }

    private boolean isInScope(String address) {
        return UndoScopes.contains(state.getRepair().getScope(), address)
                && !state.getSkippedAddressesList().contains(address);
    }

    private void readMailbox(StoredMailbox mailbox, BooleanSupplier isStopped) {
        Set<EmailId> earlierEmailIds = new HashSet<>();
        RecordOutline outline = new RecordOutline();
        try (ReplayReader reader = new ReplayReader(mailbox, true)) {
            reader.visitDeliveries(range.after(), (bytes, start, end) -> {
                if (isStopped.getAsBoolean()) {
                    throw new CancellationException("the rescan has stopped");
                }
                if (outline.read(bytes, start, end).getAction() != Verb.ActionCase.DELIVER) {
                    return;
                }
                DeliveryOutline delivery = outline.readDelivery();
                EmailId emailId = delivery.getEmailId();
                // A repeat uses the answer for the email's first delivery, unless that precedes the range.
                if (range.contains(delivery.getPosition())
                        && !delivery.followsRefusal()
                        && (!delivery.isRepeat()
                                || (!range.contains(emailId.value()) && earlierEmailIds.add(emailId)))) {
                    ByteBuffer header = reader.readHeader(emailId, delivery.isRepeat());
                    if (isSelected(mailbox, delivery, header, reader.openEmail(emailId, header))) {
                        addDelivery(mailbox.getId(), delivery, ScannerFields.copyBytes(header));
                    }
                }
            });
        }
    }

    private boolean isSelected(StoredMailbox mailbox, DeliveryOutline delivery, ByteBuffer header, EmailSource email) {
        if (condition.source().isEmpty()) {
            return true;
        }
        Predicate<String> folderExists = name -> mailbox.getFolders().find(name) != null;
        try (FilterCache.Lease<SieveScript> script =
                FilterCache.PROCESS.acquireProgram(condition, FilterCache.Origin.OPERATOR, this::compileCondition)) {
            Verdict verdict = FilterEvaluator.evaluate(
                    script.get(),
                    delivery.parseEnvelope(),
                    delivery.getSizeBytes(),
                    header,
                    email,
                    folderExists,
                    DuplicateTracker.EMPTY);
            return verdict.getTargetsCount() > 0;
        }
    }

    private void addDelivery(MailboxId mailboxId, DeliveryOutline delivery, byte[] header) {
        ScanInput input = ScanInput.parse(delivery.parseEnvelope().getSender(), header);
        ByteString record = input.findRecord(delivery.parseDeliver());
        boolean isExcluded = record.isEmpty() && input.client() == null;
        long hash;
        if (isExcluded) {
            unknownClientCount++;
            hash = Math.floorMod(HashCommon.murmurHash3(delivery.getPosition()), HASH_LIMIT);
        } else {
            selectedCount++;
            ByteString envelopeKey = record.isEmpty()
                    ? ByteString.copyFromUtf8(
                            input.listKnownRecipients(delivery.parseEnvelope().getRecipient())
                                    .toString())
                    : record;
            hash = Math.floorMod(input.computeHash(envelopeKey) + delivery.getSizeBytes() - header.length, HASH_LIMIT);
        }
        if (hash < startHash || hash >= endHash) {
            return;
        }
        if (isExcluded) {
            excludedIdsByHash.put(hash, delivery.getEmailId().value());
        } else {
            groupsByHash
                    .computeIfAbsent(hash, _ -> new ArrayList<>(1))
                    .add(new Delivery(mailboxId.value(), delivery.getPosition()));
            keptCount++;
        }
        narrowHashRange();
    }

    private void narrowHashRange() {
        if (excludedIdsByHash.size() > maxDeliveryCount) {
            endHash = excludedIdsByHash.lastKey();
        }
        while (!groupsByHash.isEmpty()
                && (groupsByHash.lastKey() >= endHash || (keptCount > maxDeliveryCount && groupsByHash.size() > 1))) {
            endHash = Math.min(endHash, groupsByHash.lastKey());
            keptCount -= groupsByHash.pollLastEntry().getValue().size();
        }
        excludedIdsByHash.tailMap(endHash).clear();
    }
}
