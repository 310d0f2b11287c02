package org.mailrewind.raft.node;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.mailrewind.raft.DiskFullException;
import org.mailrewind.raft.StateMachine;

/** Appends each command to a list. The object outlives a restart of its node only if a test keeps it. */
final class ListStateMachine implements StateMachine<String, Integer> {
    final List<String> values = Collections.synchronizedList(new ArrayList<>());
    final AtomicInteger installCount = new AtomicInteger();
    final AtomicInteger resetCount = new AtomicInteger();
    volatile boolean failNextApply;
    volatile boolean checkpointLacksValues;
    volatile boolean tracksAppliedIndex = true;
    /** The size of a sparse file in each checkpoint. */
    volatile long checkpointPaddingBytes;

    /** While set, {@link #endBatch} finds no disk space. */
    volatile boolean diskFull;

    /** {@link #endBatch} waits for it. */
    volatile CompletableFuture<Void> applyPermit = CompletableFuture.completedFuture(null);

    volatile Path stateDirectory;

    /** Simulates stored files that do not open, until the next {@link #reset}. */
    volatile Throwable openFailure;

    volatile IOException installFailure;
    volatile IOException salvageFailure;
    volatile IOException keepFailure;
    volatile boolean hasKeptState;
    volatile List<String> keptValues;
    volatile boolean hasKeptUnopenedFiles;
    volatile String[] salvagedFileNames;
    volatile boolean isPromotionAllowed = true;
    final AtomicInteger promotionCheckCount = new AtomicInteger();

    private volatile long appliedIndex;
    private volatile Executor writeRetrier = Runnable::run;

    @Override
    public void setWriteRetrier(Executor retrier) {
        writeRetrier = retrier;
    }

    List<String> copyValues() {
        return new ArrayList<>(values);
    }

    @Override
    public long getAppliedIndex() {
        return tracksAppliedIndex ? appliedIndex : 0;
    }

    @Override
    public Optional<Path> findStateDirectory() {
        return Optional.ofNullable(stateDirectory);
    }

    @Override
    public Integer apply(long index, ByteString command, String attachment) {
        if (failNextApply) {
            failNextApply = false;
            values.add("garbage");
            throw new IllegalStateException("injected failure");
        }
        values.add(attachment != null ? attachment : command.toStringUtf8());
        return values.size();
    }

    @Override
    public void endBatch(long lastIndex) {
        applyPermit.join();
        writeRetrier.execute(() -> {
            if (diskFull) {
                throw new DiskFullException(new IllegalStateException("injected failure"));
            }
        });
        appliedIndex = lastIndex;
    }

    @Override
    public CompletableFuture<Void> writeCheckpoint(Path directory) throws IOException {
        Files.write(
                Files.createDirectory(directory).resolve("values"), checkpointLacksValues ? List.of() : copyValues());
        Files.writeString(directory.resolve("index"), Long.toString(checkpointLacksValues ? 1 : appliedIndex));
        if (checkpointPaddingBytes > 0) {
            try (RandomAccessFile padding =
                    new RandomAccessFile(directory.resolve("padding").toFile(), "rw")) {
                padding.setLength(checkpointPaddingBytes);
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void installCheckpoint(Path directory) throws IOException {
        throwIfPresent(installFailure);
        readCheckpoint(directory);
    }

    private void throwIfPresent(IOException failure) throws IOException {
        if (failure != null) {
            throw failure;
        }
    }

    @Override
    public void keepDiscardedState() throws IOException {
        IOException failure = keepFailure;
        keptValues = copyValues();
        if (failure != null) {
            throw failure;
        }
        hasKeptState = true;
    }

    @Override
    public OptionalLong findPosition() {
        return OptionalLong.of(values.size());
    }

    @Override
    public void keepChangesAfter(long position) throws IOException {
        IOException failure = keepFailure;
        keptValues = copyValues().subList((int) position, values.size());
        throwIfPresent(failure);
        hasKeptState = true;
    }

    private void readCheckpoint(Path directory) throws IOException {
        values.clear();
        values.addAll(Files.readAllLines(directory.resolve("values")));
        appliedIndex = Long.parseLong(Files.readString(directory.resolve("index")));
        installCount.incrementAndGet();
    }

    @Override
    public Optional<Throwable> findOpenFailure() {
        return Optional.ofNullable(openFailure);
    }

    @Override
    public boolean allowsPromotion(long term) {
        promotionCheckCount.incrementAndGet();
        return isPromotionAllowed;
    }

    @Override
    public boolean isUsableOnlyIntact(String fileName) {
        return !fileName.equals("values");
    }

    @Override
    public void keepUnopenedFiles() {
        hasKeptUnopenedFiles |= openFailure != null;
    }

    @Override
    public void reset() {
        openFailure = null;
        values.clear();
        appliedIndex = 0;
        resetCount.incrementAndGet();
    }

    /** Drops the values that contain a zero byte. */
    @Override
    public void salvage(Path checkpoint, Replayer replayer) throws IOException {
        throwIfPresent(salvageFailure);
        if (checkpoint != null) {
            salvagedFileNames = checkpoint.toFile().list();
            readCheckpoint(checkpoint);
        }
        values.removeIf(value -> value.contains("\0"));
    }
}
