package org.mailrewind.store.text;

import java.io.File;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.TextQuery;
import org.mailrewind.mime.TextQuery.Answer;
import org.mailrewind.mime.TextSummary;
import org.mailrewind.store.kv.StorageFiles;
import org.mailrewind.store.text.TextIndexFile.Answers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The text index of one database generation. It is stored in that directory, so a salvage or a checkpoint that replaces
 * the rows also deletes it. File N covers the positions after {@code N * POSITIONS_PER_FILE}. Any thread may query; one
 * at a time updates.
 */
public final class TextIndex {
    public static final int POSITIONS_PER_FILE = 2048;

    private static final String SUFFIX = "." + DecodingVersion.LATEST + ".text1";
    private static final Logger LOG = LoggerFactory.getLogger(TextIndex.class);

    private record Entry(long sizeBytes, Map<String, SoftReference<Answers>> cache) {}

    private final Path directory;
    private final NavigableMap<Long, Entry> entries = new ConcurrentSkipListMap<>();

    /** Earlier files have expired or were evicted, and are not built again. */
    private volatile long minFileIndex;

    /** Deletes the files beyond {@code position}, the last in the rows: a crash may have lost their verbs. */
    public TextIndex(Path databaseDirectory, long position) {
        directory = databaseDirectory.resolve("text-index");
        for (File file : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
            String prefix = file.getName().replace(SUFFIX, "");
            if (file.getName().endsWith(SUFFIX)
                    && prefix.matches("[0-9]{1,18}")
                    && Long.parseLong(prefix) < position / POSITIONS_PER_FILE) {
                entries.put(Long.parseLong(prefix), new Entry(file.length(), new WeakHashMap<>()));
            } else {
                StorageFiles.deleteFileOrWarn(file.toPath());
            }
        }
    }

    public Answer answerQuery(long emailId, TextQuery query) {
        long fileIndex = Math.floorDiv(emailId - 1, POSITIONS_PER_FILE);
        int slot = Math.floorMod(emailId - 1, POSITIONS_PER_FILE);
        Answers answers = findAnswers(fileIndex, query);
        if (answers != null && answers.matches().get(slot)) {
            return Answer.MATCH;
        }
        return answers == null || answers.candidates().get(slot) ? Answer.UNKNOWN : Answer.NO_MATCH;
    }

    private @Nullable Answers findAnswers(long fileIndex, TextQuery query) {
        Entry entry = entries.get(fileIndex);
        if (entry == null) {
            return null;
        }
        try {
            synchronized (entry.cache) {
                SoftReference<Answers> cached = entry.cache.get(query.getCacheKey());
                Answers answers = cached == null ? null : cached.get();
                if (answers == null) {
                    answers = TextIndexFile.runQuery(getPath(fileIndex), fileIndex, query);
                    entry.cache.put(query.getCacheKey(), new SoftReference<>(answers));
                }
                return answers;
            }
        } catch (IOException e) {
            LOG.warn("The text index {} is unreadable and will be rebuilt: {}", getPath(fileIndex), e.toString());
            removeFile(fileIndex);
            return null;
        }
    }

    /** Deletes the files that cover {@code expiredPosition} or an earlier one, and the oldest beyond {@code maxSizeBytes}. */
    public void deleteExcessFiles(long expiredPosition, long maxSizeBytes) {
        long firstIndex = Math.max(minFileIndex, Math.ceilDiv(expiredPosition, POSITIONS_PER_FILE));
        long sizeBytes = 0;
        for (Map.Entry<Long, Entry> file : entries.descendingMap().entrySet()) {
            sizeBytes += file.getValue().sizeBytes;
            firstIndex = sizeBytes > maxSizeBytes ? Math.max(firstIndex, file.getKey() + 1) : firstIndex;
        }
        minFileIndex = firstIndex;
        entries.headMap(firstIndex).keySet().forEach(this::removeFile);
    }

    /** Returns the highest index of a missing file whose positions lie after {@code after} up to {@code last}, or -1. */
    public long findMissingFile(long after, long last) {
        long firstIndex = Math.max(minFileIndex, Math.ceilDiv(after, POSITIONS_PER_FILE));
        for (long index = last / POSITIONS_PER_FILE - 1; index >= firstIndex; index--) {
            if (!entries.containsKey(index)) {
                return index;
            }
        }
        return -1;
    }

    /** Returns whether the files cover most positions after {@code after} up to {@code last}. */
    public boolean coversMostPositions(long after, long last) {
        long fileCount = entries.tailMap(after / POSITIONS_PER_FILE).size();
        return fileCount > 0 && 2 * fileCount * POSITIONS_PER_FILE > last - after;
    }

    /** Writes a file without a sync, because its checksums reveal a torn write. */
    public void addFile(long fileIndex, List<TextQuery.Key> keys, @Nullable TextSummary[] summaries)
            throws IOException {
        byte[] content = TextIndexFile.encodeFile(fileIndex, keys, summaries);
        try {
            Files.createDirectories(directory);
            // Truncating a file in place would also change its hard links.
            Files.deleteIfExists(getPath(fileIndex));
            Files.write(getPath(fileIndex), content);
        } catch (IOException e) {
            removeFile(fileIndex);
            throw e;
        }
        entries.put(fileIndex, new Entry(content.length, new WeakHashMap<>()));
    }

    private Path getPath(long fileIndex) {
        return directory.resolve(fileIndex + SUFFIX);
    }

    private void removeFile(long fileIndex) {
        entries.remove(fileIndex);
        StorageFiles.deleteFileOrWarn(getPath(fileIndex));
    }
}
