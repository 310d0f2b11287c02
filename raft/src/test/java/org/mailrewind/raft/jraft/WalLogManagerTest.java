package org.mailrewind.raft.jraft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.LogManagerOptions;
import com.alipay.sofa.jraft.storage.LogManager;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.raft.concurrent.GroupExecutor;
import org.mailrewind.raft.integrity.RecoveryAction;
import org.mailrewind.raft.wal.GroupLog;
import org.mailrewind.raft.wal.LogWriter;
import org.mailrewind.raft.wal.RuntimeRecord;
import org.mailrewind.raft.wal.WriteAheadLog;
import org.mailrewind.rpc.NodeAddress;

class WalLogManagerTest implements WalLogManager.Listener {
    static {
        LibrarySetup.initialize();
    }

    private final List<RecoveryAction> repairs = new CopyOnWriteArrayList<>();
    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    private CompletableFuture<Void> writerReleased = new CompletableFuture<>();

    @TempDir
    Path directory;

    private WriteAheadLog log;
    private LogWriter writer;
    private WalLogManager manager;
    private volatile long commitIndex;

    @BeforeEach
    void openManager() throws IOException {
        log = WriteAheadLog.open(
                directory,
                64 << 10,
                new RuntimeRecord(null, new NodeAddress("node", 1)),
                _ -> {},
                (_, _) -> {},
                registry);
        writer = new LogWriter(log);
        GroupLog group = log.openGroup("group");
        RecoveryAction.Trigger trigger = (repair, _) -> repairs.add(repair);
        manager = new WalLogManager(
                group,
                new StoredEntries(group, trigger),
                writer,
                new GroupExecutor("group"),
                trigger,
                this,
                () -> commitIndex);
        LogManagerOptions options = new LogManagerOptions();
        options.setConfigurationManager(new ConfigurationManager());
        manager.init(options);
    }

    @AfterEach
    void closeManager() throws IOException {
        writerReleased.complete(null);
        manager.shutdown();
        manager.join();
        writer.close();
        log.close();
    }

    @Override
    public void runCallback(Runnable callback) {
        callback.run();
    }

    @Override
    public void onProposalsAppended(long sizeBytes) {}

    @Override
    public void resume(WalLogManager.Waiter waiter) {
        waiter.run();
    }

    private void reopenManager() throws IOException {
        closeManager();
        openManager();
    }

    private void blockWriter() {
        CompletableFuture<Void> released = new CompletableFuture<>();
        writerReleased = released;
        writer.submit(new LogWriter.Change() {
            @Override
            public void write() {
                released.join();
            }

            @Override
            public void complete(@Nullable Exception failure) {}
        });
    }

    /** Appends as a follower or, with index 0, as a leader. Each entry's payload is "index:term". */
    private CompletableFuture<Status> append(long firstIndex, long... terms) {
        List<LogEntry> entries = new ArrayList<>();
        for (long term : terms) {
            LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
            entry.setId(new LogId(firstIndex + entries.size(), term));
            entry.setData(UTF_8.encode(entry.getId().getIndex() + ":" + term));
            entries.add(entry);
        }
        CompletableFuture<Status> result = new CompletableFuture<>();
        manager.appendEntries(entries, new LogManager.StableClosure() {
            @Override
            public void run(Status status) {
                result.complete(status);
            }
        });
        return result;
    }

    private List<String> readPayloads() {
        return LongStream.rangeClosed(manager.getFirstLogIndex(), manager.getLastLogIndex())
                .mapToObj(
                        index -> UTF_8.decode(manager.getEntry(index).getData().duplicate())
                                .toString())
                .toList();
    }

    private void setCheckpoint(long index, long term) {
        manager.setSnapshot(SnapshotMeta.newBuilder()
                .setLastIncludedIndex(index)
                .setLastIncludedTerm(term)
                .build());
    }

    @Test
    void acknowledgesADuplicateOnlyOnceTheOriginalIsDurable() {
        blockWriter();
        CompletableFuture<Status> original = append(1, 1, 1);
        CompletableFuture<Status> duplicate = append(1, 1);
        assertThat(original).isNotDone();
        assertThat(duplicate).isNotDone();

        writerReleased.complete(null);
        assertThat(duplicate.join().isOk()).isTrue();
        assertThat(original).isDone();
        assertThat(readPayloads()).containsExactly("1:1", "2:1");
    }

    @Test
    void replacesContradictedEntriesBeforeTheyAreWritten() throws IOException {
        blockWriter();
        append(1, 1, 1, 1, 1);
        CompletableFuture<Status> replacement = append(2, 1, 2);
        manager.setAppliedId(new LogId(3, 2));
        assertThat(readPayloads()).containsExactly("1:1", "2:1", "3:2");

        writerReleased.complete(null);
        assertThat(replacement.join().isOk()).isTrue();
        assertThat(readPayloads()).containsExactly("1:1", "2:1", "3:2");
        reopenManager();
        assertThat(readPayloads()).containsExactly("1:1", "2:1", "3:2");
        assertThat(manager.getLastLogId(true)).isEqualTo(new LogId(3, 2));
    }

    @Test
    void proposalIsNotCountedOnceItsTermHasEnded() throws IOException {
        blockWriter();
        CompletableFuture<Status> outdated = append(0, 1);
        log.openGroup("group").storeVote(2, "");
        CompletableFuture<Status> current = append(0, 2);
        writerReleased.complete(null);
        assertThat(current.join().isOk()).isTrue();
        assertThat(outdated).isNotDone();
    }

    @Test
    void refusesEntriesAfterAGap() {
        assertThat(append(2, 1).join().isOk()).isFalse();
        assertThat(manager.getLastLogIndex()).isZero();
    }

    @Test
    void keepsTheEntriesSinceThePreviousCheckpoint() throws IOException {
        append(1, 1, 1, 1, 1).join();
        setCheckpoint(2, 1);
        manager.truncatePrefix(4);
        assertThat(manager.getFirstLogIndex()).isEqualTo(1);
        setCheckpoint(3, 1);
        reopenManager();
        assertThat(readPayloads()).containsExactly("3:1", "4:1");
    }

    @Test
    void prefixTruncationsShareTheSyncOfTheirCycle() throws IOException {
        append(1, 1, 1, 1, 1).join();
        setCheckpoint(3, 1);
        long initialSyncCount = registry.timer("mailrewind.raft.log.sync").count();
        blockWriter();
        LongStream.rangeClosed(2, 4).forEach(manager::truncatePrefix);
        CompletableFuture<Status> appended = append(5, 1);
        writerReleased.complete(null);
        appended.join();

        // The cycle that was blocked may have taken some of the changes.
        assertThat(registry.timer("mailrewind.raft.log.sync").count() - initialSyncCount)
                .isBetween(1L, 2L);
        reopenManager();
        assertThat(readPayloads()).containsExactly("4:1", "5:1");
    }

    @Test
    void discardsALogThatTheCheckpointContradicts() throws IOException {
        append(1, 1, 1, 1).join();
        setCheckpoint(2, 2);
        assertThat(manager.getLastLogId(false)).isEqualTo(new LogId(2, 2));
        append(3, 2).join();
        reopenManager();
        assertThat(readPayloads()).containsExactly("3:2");
    }

    @Test
    void acknowledgesNothingAfterAFailedWrite() throws IOException {
        log.close();
        assertThat(append(1, 1).join().isOk()).isFalse();
        assertThat(append(1, 1).join().isOk()).isFalse();
        assertThat(repairs).containsExactly(RecoveryAction.RESTART);
    }
}
