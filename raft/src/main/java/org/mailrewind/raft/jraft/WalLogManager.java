package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.LogManagerOptions;
import com.alipay.sofa.jraft.storage.LogManager;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.concurrent.GroupExecutor;
import org.mailrewind.raft.disk.DiskOperation;
import org.mailrewind.raft.integrity.RecoveryAction;
import org.mailrewind.raft.wal.GroupLog;
import org.mailrewind.raft.wal.LogWriter;

/**
 * One replica's log as the library sees it. It replaces the library's manager, which blocks one thread per group in
 * every sync. A change takes effect in memory at once, and reaches the disk in order through the node's {@link
 * LogWriter}. The monitor is never held during I/O or a callback; only {@link #getEntry} reads the disk.
 */
public final class WalLogManager implements LogManager {
    /** The rest of the replica. No method may block. */
    public interface Listener {
        /** Runs a callback that takes the library's lock. */
        void runCallback(Runnable callback);

        void onProposalsAppended(long sizeBytes);

        /** Lets the replicator of {@code waiter} send the entries that it waits for. */
        void resume(Waiter waiter);
    }

    /** A replicator that has sent all entries up to {@code lastIndex}. */
    public record Waiter(long lastIndex, NewLogCallback callback, Object replicatorId) implements Runnable {
        @Override
        public void run() {
            callback.onNewLog(replicatorId, RaftError.SUCCESS.getNumber());
        }
    }

    private final GroupLog log;
    private final StoredEntries stored;
    private final LogWriter writer;
    private final GroupExecutor executor;
    private final RecoveryAction.Trigger trigger;
    private final Listener listener;
    private final LongSupplier commitIndex;
    private final LogTail tail = new LogTail();
    private final Map<Long, Waiter> waiters = new HashMap<>();
    private final CompletableFuture<Void> terminated = new CompletableFuture<>();

    private ConfigurationManager configurations = new ConfigurationManager();
    private volatile long firstIndex;
    private volatile long lastIndex;
    private volatile long durableIndex;
    private LogId checkpointId = new LogId(0, 0);
    private long appliedIndex;
    private long replicatedIndex;
    private long lastWaiterId;
    private boolean stopped;

    /** Confined to the writer's thread. After a failure, later changes would apply to the wrong log. */
    private @Nullable Exception writeFailure;

    public WalLogManager(
            GroupLog log,
            StoredEntries stored,
            LogWriter writer,
            GroupExecutor executor,
            RecoveryAction.Trigger trigger,
            Listener listener,
            LongSupplier commitIndex) {
        this.commitIndex = commitIndex;
        this.log = log;
        this.stored = stored;
        this.writer = writer;
        this.executor = executor;
        this.trigger = trigger;
        this.listener = listener;
    }

    @Override
    public boolean init(LogManagerOptions options) {
        List<LogEntry> controlEntries = log.listControlIndexes().stream()
                .map(index -> Objects.requireNonNull(stored.read(index)))
                .toList();
        synchronized (this) {
            configurations = options.getConfigurationManager();
            firstIndex = log.getFirstIndex();
            lastIndex = log.getLastIndex();
            controlEntries.forEach(this::recordConfiguration);
        }
        return true;
    }

    private void recordConfiguration(LogEntry entry) {
        if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
            Configuration old = entry.getOldPeers() == null
                    ? new Configuration()
                    : new Configuration(entry.getOldPeers(), entry.getOldLearners());
            Configuration current = new Configuration(entry.getPeers(), entry.getLearners());
            configurations.add(new ConfigurationEntry(entry.getId().copy(), current, old));
        }
    }

    /**
     * A full tail makes the leader wait for this replica's apply thread. But if that has nothing to apply, the next
     * commit may need more entries than the tail holds, so the durable ones are left to be read from the disk.
     */
    @Override
    public boolean hasAvailableCapacityToAppendEntries(int entryCount) {
        if (hasTailCapacity()) {
            return true;
        }
        long committedIndex = commitIndex.getAsLong();
        synchronized (this) {
            if (appliedIndex >= committedIndex) {
                tail.evict(lastIndex, lastIndex);
            }
        }
        return hasTailCapacity();
    }

    private synchronized boolean hasTailCapacity() {
        return !stopped && tail.getSizeBytes() <= LibraryOptions.MAX_UNAPPLIED_BYTES + LogTail.RETAINED_BYTES;
    }

    /** A leader's entries have index 0 and get the next indexes; a follower's may overlap or contradict its log. */
    @Override
    public void appendEntries(List<LogEntry> entries, StableClosure done) {
        boolean proposed = !entries.isEmpty() && entries.getFirst().getId().getIndex() == 0;
        long sizeBytes = 0;
        List<Waiter> resumed;
        synchronized (this) {
            if (stopped || (!entries.isEmpty() && entries.getFirst().getId().getIndex() > lastIndex + 1)) {
                executor.execute(() -> done.run(new Status(RaftError.EINVAL, "the log is stopped or has a gap")));
                return;
            }
            List<LogEntry> added = List.copyOf(proposed ? entries : removeOverlap(entries));
            done.setFirstLogIndex(lastIndex + 1);
            done.setEntries(added);
            long index = lastIndex;
            for (LogEntry entry : added) {
                entry.getId().setIndex(++index);
                tail.add(entry, proposed);
                recordConfiguration(entry);
                sizeBytes += LogTail.estimateHeapBytes(entry);
            }
            lastIndex = index;
            // Submitted even without new entries, since the earlier copies of duplicates may not be durable yet.
            submit(() -> stored.append(added), status -> finishAppend(added, proposed, done, status));
            resumed = List.copyOf(waiters.values());
            waiters.clear();
        }
        if (proposed) {
            listener.onProposalsAppended(sizeBytes);
        }
        resumed.forEach(listener::resume);
    }

    /** Returns the entries that the log lacks, after cutting it at the first one that it contradicts. */
    private List<LogEntry> removeOverlap(List<LogEntry> entries) {
        for (int i = 0; i < entries.size(); i++) {
            LogId id = entries.get(i).getId();
            if (id.getIndex() > appliedIndex && getTerm(id.getIndex()) != id.getTerm()) {
                if (id.getIndex() <= lastIndex) {
                    truncateSuffix(id.getIndex() - 1);
                }
                return entries.subList(i, entries.size());
            }
        }
        return List.of();
    }

    private void finishAppend(List<LogEntry> entries, boolean proposed, StableClosure done, Status status) {
        if (status.isOk()) {
            synchronized (this) {
                tail.markDurable(entries);
                LogId lastId = entries.isEmpty() ? null : entries.getLast().getId();
                // A later truncation may have removed it.
                if (lastId != null && getTerm(lastId.getIndex()) == lastId.getTerm()) {
                    durableIndex = lastId.getIndex();
                }
                tail.evict(appliedIndex, replicatedIndex);
            }
        }
        listener.runCallback(() -> {
            // The library counts a leader's own write by index alone, which a later term may have given to another
            // entry.
            if (!proposed
                    || !status.isOk()
                    || log.getTerm() <= entries.getFirst().getId().getTerm()) {
                done.run(status);
            }
        });
    }

    /** The caller holds the monitor, so the disk sees the changes in the order in which the memory did. */
    private void submit(DiskOperation operation, Consumer<Status> callback) {
        writer.submit(new LogWriter.Change() {
            @Override
            public void write() throws IOException {
                if (writeFailure == null) {
                    operation.run();
                }
            }

            @Override
            public void complete(@Nullable Exception failure) {
                if (failure != null && writeFailure == null) {
                    writeFailure = failure;
                    trigger.fail(RecoveryAction.RESTART, failure);
                }
                callback.accept(writeFailure == null ? Status.OK() : new Status(RaftError.EIO, "%s", writeFailure));
            }
        });
    }

    private void truncateSuffix(long lastIndexKept) {
        lastIndex = lastIndexKept;
        durableIndex = Math.min(durableIndex, lastIndexKept);
        tail.truncateSuffix(lastIndexKept);
        configurations.truncateSuffix(lastIndexKept);
        submit(() -> log.truncateSuffix(lastIndexKept), _ -> {});
    }

    /** Returns a lower bound on the last index that is both committed and synced. */
    public long getStoredIndex() {
        long committedIndex = commitIndex.getAsLong();
        return Math.min(committedIndex, durableIndex);
    }

    boolean isDurable(long index) {
        return index <= durableIndex;
    }

    /** Returns the last index that the latest durable checkpoint includes, or 0. */
    synchronized long getCheckpointIndex() {
        return checkpointId.getIndex();
    }

    /** Returns whether the checkpoint includes entry {@code index}, and its term is no longer known. */
    public synchronized boolean isCompacted(long index) {
        return index < checkpointId.getIndex() && getTerm(index) == 0;
    }

    /** Removes the entries before {@code firstIndexKept}, if the latest checkpoint includes them. */
    synchronized void truncatePrefix(long firstIndexKept) {
        if (firstIndexKept > firstIndex && firstIndexKept <= checkpointId.getIndex() + 1 && !stopped) {
            lastIndex = Math.max(lastIndex, firstIndexKept - 1);
            firstIndex = firstIndexKept;
            tail.truncatePrefix(firstIndexKept);
            configurations.truncatePrefix(firstIndexKept);
            submit(() -> log.truncatePrefix(firstIndexKept), _ -> {});
        }
    }

    private void reset(long nextIndex) {
        if (!stopped) {
            firstIndex = nextIndex;
            lastIndex = nextIndex - 1;
            durableIndex = Math.min(durableIndex, lastIndex);
            tail.truncateSuffix(0);
            configurations.truncatePrefix(nextIndex);
            configurations.truncateSuffix(nextIndex - 1);
            submit(() -> log.reset(nextIndex), _ -> {});
        }
    }

    /** Keeps the entries since the previous checkpoint for slow followers, unless the new one contradicts the log. */
    @Override
    public synchronized void setSnapshot(SnapshotMeta metadata) {
        LogId id = new LogId(metadata.getLastIncludedIndex(), metadata.getLastIncludedTerm());
        long previousIndex = checkpointId.getIndex();
        if (id.getIndex() <= previousIndex) {
            return;
        }
        configurations.setSnapshot(new ConfigurationEntry(
                id.copy(),
                parseConfiguration(metadata.getPeersList(), metadata.getLearnersList()),
                parseConfiguration(metadata.getOldPeersList(), metadata.getOldLearnersList())));
        long loggedTerm = getTerm(id.getIndex());
        checkpointId = id;
        appliedIndex = Math.max(appliedIndex, id.getIndex());
        if (loggedTerm == 0) {
            truncatePrefix(id.getIndex() + 1);
        } else if (loggedTerm == id.getTerm()) {
            truncatePrefix(previousIndex + 1);
        } else {
            reset(id.getIndex() + 1);
        }
    }

    private static Configuration parseConfiguration(List<String> voters, List<String> learners) {
        return new Configuration(
                voters.stream().map(PeerId::parsePeer).toList(),
                learners.stream().map(PeerId::parsePeer).toList());
    }

    @Override
    public synchronized void clearBufferedLogs() {
        truncatePrefix(checkpointId.getIndex() + 1);
    }

    @Override
    public synchronized void setAppliedId(LogId id) {
        appliedIndex = Math.max(appliedIndex, id.getIndex());
        tail.evict(appliedIndex, replicatedIndex);
    }

    /** Every follower that responds holds the entries up to {@code index}. */
    public synchronized void setReplicatedIndex(long index) {
        replicatedIndex = index;
        tail.evict(appliedIndex, replicatedIndex);
    }

    /** Returns whether the entries after {@code index} can be read without the disk. */
    public synchronized boolean isInMemoryAfter(long index) {
        return index == lastIndex || tail.find(index + 1) != null;
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        synchronized (this) {
            LogEntry entry = tail.find(index);
            if (entry != null || index < firstIndex || index > lastIndex) {
                return entry;
            }
        }
        return stored.read(index);
    }

    @Override
    public synchronized long getTerm(long index) {
        if (index == checkpointId.getIndex()) {
            return checkpointId.getTerm();
        }
        if (index < firstIndex || index > lastIndex) {
            return 0;
        }
        LogEntry entry = tail.find(index);
        return entry != null ? entry.getId().getTerm() : log.getEntryTerm(index);
    }

    @Override
    public long getFirstLogIndex() {
        return firstIndex;
    }

    @Override
    public long getLastLogIndex() {
        return lastIndex;
    }

    @Override
    public long getLastLogIndex(boolean durable) {
        return getLastLogId(durable).getIndex();
    }

    /** With {@code durable}, blocks until the returned entry is synced. */
    @Override
    public LogId getLastLogId(boolean durable) {
        LogId id;
        CompletableFuture<Status> synced;
        synchronized (this) {
            id = lastIndex >= firstIndex ? new LogId(lastIndex, getTerm(lastIndex)) : checkpointId.copy();
            if (!durable) {
                return id;
            }
            synced = new CompletableFuture<>();
            if (stopped) {
                synced.complete(new Status(RaftError.ESTOP, "the log is stopped"));
            } else {
                submit(() -> {}, synced::complete);
            }
        }
        if (!synced.join().isOk()) {
            throw new IllegalStateException("entry " + id + " is not durable: " + synced.join());
        }
        return id;
    }

    @Override
    public synchronized ConfigurationEntry getConfiguration(long index) {
        return configurations.get(index);
    }

    /** Returns the log's latest configuration if its id differs from that of {@code current} (null at start-up). */
    @Override
    public synchronized @Nullable ConfigurationEntry checkAndSetConfiguration(@Nullable ConfigurationEntry current) {
        ConfigurationEntry latest = configurations.getLastConfiguration();
        return current == null || latest.isEmpty() || latest.getId().equals(current.getId()) ? current : latest;
    }

    /** The caller holds its replicator's lock, and expects the callback only after it has released that. */
    @Override
    public synchronized long wait(long expectedLastIndex, NewLogCallback callback, Object replicatorId) {
        Waiter waiter = new Waiter(expectedLastIndex, callback, replicatorId);
        if (expectedLastIndex == lastIndex) {
            waiters.put(++lastWaiterId, waiter);
            return lastWaiterId;
        }
        if (!stopped) {
            executor.execute(() -> listener.resume(waiter));
        }
        return 0;
    }

    @Override
    public synchronized boolean removeWaiter(long waiterId) {
        return waiters.remove(waiterId) != null;
    }

    @Override
    public synchronized Status checkConsistency() {
        long index = checkpointId.getIndex();
        return index >= firstIndex - 1 && index <= lastIndex
                ? Status.OK()
                : new Status(RaftError.EIO, "checkpoint %d does not meet log [%d, %d]", index, firstIndex, lastIndex);
    }

    @Override
    public synchronized void shutdown() {
        if (!stopped) {
            stopped = true;
            waiters.clear();
            submit(() -> {}, _ -> terminated.complete(null));
        }
    }

    /** Returns once this manager, which must be shut down, makes no more changes to the log. */
    @Override
    public void join() {
        terminated.join();
    }

    @Override
    public void addLastLogIndexListener(LastLogIndexListener ignored) {
        throw new UnsupportedOperationException("the library registers no listener for the last index");
    }

    @Override
    public void removeLastLogIndexListener(LastLogIndexListener ignored) {}

    @Override
    public void describe(Printer printer) {
        printer.println("log [" + firstIndex + ", " + lastIndex + "]");
    }
}
