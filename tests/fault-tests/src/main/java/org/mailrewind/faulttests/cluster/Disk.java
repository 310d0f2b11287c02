package org.mailrewind.faulttests.cluster;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One node's ext4 file system on a loop device. Except where stated, the node must be stopped during a call. */
public final class Disk {
    public static final int CORRUPTIONS_PER_BODY_SEGMENT = 8;

    /** A node keeps no replay segments with less than 2 GiB free. */
    private static final String SIZE = "5G";

    private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
    private static final int EXT4_GOING_FLAGS_NOLOGFLUSH = 2;
    private static final int CORRUPTED_BYTES = 64;
    private static final int ZEROED_LOG_BYTES = 4096;
    private static final String SCRUB_COMPLETED_FILE = "scrub-completed";

    private final Path image;
    private final Path mountPoint;
    private final Path backup;
    private final Path ballast;

    Disk(Path directory) throws IOException {
        image = directory.resolve("disk.img");
        mountPoint = Files.createDirectories(directory.resolve("disk"));
        backup = directory.resolve("backup");
        ballast = mountPoint.resolve("ballast");
        Programs.runProgram("mkfs.ext4", "-q", "-m0", "-E", "lazy_itable_init=0,lazy_journal_init=0", image, SIZE);
        mountImage();
    }

    public Path getDataDirectory() {
        return mountPoint.resolve("data");
    }

    /** Loses everything that was written without a sync, as a power failure does. */
    public void dropUnsyncedWrites() throws IOException {
        shutDownFileSystem();
        Programs.runProgram("umount", mountPoint);
        mountImage();
        Path idFile = getDataDirectory().resolve("raft/log/id");
        if (Files.exists(idFile) && Files.size(idFile) > Integer.BYTES) {
            // Shared memory is lost too. The name of the node's record there follows the file's checksum.
            String id = Files.readString(idFile, StandardCharsets.ISO_8859_1).substring(Integer.BYTES);
            if (id.matches("[0-9a-f-]+")) {
                Programs.runProgram("rm", "-rf", "/dev/shm/mailrewind-0/" + id);
            }
        }
    }

    public void eraseData() throws IOException {
        Programs.runProgram("rm", "-rf", getDataDirectory());
    }

    public boolean hasBackup() {
        return Files.exists(backup);
    }

    /** The node may be frozen instead of stopped. */
    public void createBackup() throws IOException {
        Programs.runProgram("rm", "-rf", backup);
        Programs.runProgram("cp", "-a", getDataDirectory(), backup);
    }

    public void restoreBackup() throws IOException {
        eraseData();
        Programs.runProgram("cp", "-a", backup, getDataDirectory());
        Programs.runProgram("sync", "--file-system", mountPoint);
    }

    /** Takes all free space. The node may be running. */
    public void fillSpace() throws IOException {
        fillSpace(0);
    }

    /** Takes the free space above {@code remainingBytes}. The node may be running. */
    public void fillSpace(long remainingBytes) throws IOException {
        long sizeBytes = 0;
        for (long stepBytes = 1L << 32; stepBytes >= 4096; stepBytes /= 2) {
            if (Files.getFileStore(mountPoint).getUsableSpace() - remainingBytes >= stepBytes) {
                // It can run out of space itself, which is the purpose, so its exit status is ignored.
                new ProcessBuilder("fallocate", "-o", "" + sizeBytes, "-l", "" + stepBytes, ballast.toString())
                        .start()
                        .onExit()
                        .join();
                sizeBytes += stepBytes;
            }
        }
    }

    /** Undoes {@link #fillSpace}. The node may be running. */
    public void releaseSpace() throws IOException {
        Files.deleteIfExists(ballast);
        // Otherwise a later power loss could bring the file back.
        Programs.runProgram("sync", mountPoint);
    }

    /** Zeroes the last synced bytes of the Raft log, whose end follows the checksum in {@code log/synced}. */
    public void zeroLogTail() throws IOException {
        Path directory = getDataDirectory().resolve("raft/log");
        ByteBuffer position =
                ByteBuffer.wrap(Files.readAllBytes(directory.resolve("synced"))).position(Integer.BYTES);
        Path segment = directory.resolve(String.format(Locale.ROOT, "%016d.wal", position.getLong()));
        int endOffset = position.getInt();
        int startOffset = Math.max(0, endOffset - ZEROED_LOG_BYTES);
        try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE, StandardOpenOption.SYNC)) {
            channel.write(ByteBuffer.allocate(endOffset - startOffset), startOffset);
        }
    }

    /** Inverts some bytes of a random file, and returns which. */
    public String corruptFile(Random random) throws IOException {
        Map<String, List<Path>> filesByType = new TreeMap<>();
        try (Stream<Path> files = Files.find(
                getDataDirectory(),
                Integer.MAX_VALUE,
                (_, attributes) -> attributes.isRegularFile() && attributes.size() > 0)) {
            files.sorted()
                    .forEach(file -> filesByType
                            .computeIfAbsent(
                                    file.getFileName().toString().replaceAll("\\d+", ""), _ -> new ArrayList<>())
                            .add(file));
        }
        List<Path> candidates = List.copyOf(filesByType.values()).get(random.nextInt(filesByType.size()));
        return invertBytes(candidates.get(random.nextInt(candidates.size())), random);
    }

    /** Returns the number of files. The node may be frozen. */
    public int corruptBodySegments(Random random) throws IOException {
        List<Path> files = listFiles("(?!.*/snapshot_).*\\.segment");
        for (Path file : files) {
            for (int count = 0; count < CORRUPTIONS_PER_BODY_SEGMENT; count++) {
                invertBytes(file, random);
            }
        }
        return files.size();
    }

    /** Makes the next scrub pass of each replica begin at the first row, and forgets the completed passes. */
    public void deleteScrubProgress() throws IOException {
        for (File generation : listGenerationDirectories()) {
            Files.deleteIfExists(generation.toPath().resolve("scrub-position"));
            Files.deleteIfExists(generation.toPath().resolve(SCRUB_COMPLETED_FILE));
        }
    }

    /** Throws unless each replica has completed a pass since {@link #deleteScrubProgress}. The node may be running. */
    public boolean requireCompleteScrub() throws IOException {
        List<File> incomplete = listGenerationDirectories().stream()
                .filter(generation -> !new File(generation, SCRUB_COMPLETED_FILE).exists())
                .toList();
        if (!incomplete.isEmpty()) {
            throw new IOException("no " + SCRUB_COMPLETED_FILE + " file in " + incomplete);
        }
        return true;
    }

    private List<File> listGenerationDirectories() {
        return listChildren(getDataDirectory().resolve("shards").toFile(), "shard-\\d+")
                .flatMap(shard -> listChildren(shard, "\\d+"))
                .toList();
    }

    /** Returns nothing if a running node has deleted {@code directory}. */
    private static Stream<File> listChildren(File directory, String namePattern) {
        return Stream.ofNullable(directory.listFiles((_, name) -> name.matches(namePattern)))
                .flatMap(Stream::of);
    }

    /** Deletes, truncates or corrupts each replay segment, and returns their number. The node may be frozen. */
    public int damageReplaySegments(Random random) throws IOException {
        List<Path> files = listFiles(".*\\.replay\\d+");
        for (Path file : files) {
            switch (random.nextInt(4)) {
                case 0 -> Files.delete(file);
                case 1 -> {
                    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                        channel.truncate(random.nextLong(channel.size()));
                    }
                }
                default -> invertBytes(file, random);
            }
        }
        return files.size();
    }

    private String invertBytes(Path file, Random random) throws IOException {
        byte[] content = Files.readAllBytes(file);
        // Damage in the preallocated zeros at the end of a file would test little.
        int usedBytes = content.length;
        while (usedBytes > 1 && content[usedBytes - 1] == 0) {
            usedBytes--;
        }
        int offset = random.nextInt(usedBytes);
        for (int index = offset; index < Math.min(usedBytes, offset + CORRUPTED_BYTES); index++) {
            content[index] ^= (byte) 0xff;
        }
        Files.write(file, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        return getDataDirectory().relativize(file) + " at " + offset + " of " + usedBytes;
    }

    /** Returns the table, blob and segment files of the databases and their checkpoints. The node may be frozen. */
    public List<Path> listDataFiles() throws IOException {
        return listFiles(".*\\.(sst|blob|segment|replay\\d+)");
    }

    /** Returns the files that are not empty and whose path matches {@code pathPattern}. */
    private List<Path> listFiles(String pathPattern) throws IOException {
        try (Stream<Path> files = Files.walk(mountPoint)) {
            return files.filter(file -> file.toString().matches(pathPattern)
                            && file.toFile().length() > 0)
                    .sorted()
                    .toList();
        }
    }

    /** Flips a bit in one file of each checkpoint. Closing the result flips them back, even while the node runs. */
    public Closeable damageCheckpoints() throws IOException {
        Map<Path, RandomAccessFile> filesByCheckpoint = new HashMap<>();
        for (Path path : listDataFiles()) {
            if (path.toString().contains("/snapshot_") && !filesByCheckpoint.containsKey(path.getParent())) {
                RandomAccessFile file = new RandomAccessFile(path.toFile(), "rwd");
                filesByCheckpoint.put(path.getParent(), file);
                flipBit(file);
            }
        }
        return () -> {
            for (RandomAccessFile file : filesByCheckpoint.values()) {
                try (file) {
                    flipBit(file);
                }
            }
        };
    }

    private static void flipBit(RandomAccessFile file) throws IOException {
        long offset = file.length() / 3;
        file.seek(offset);
        int value = file.read();
        file.seek(offset);
        file.write(value ^ 1);
    }

    private void mountImage() throws IOException {
        Programs.runProgram("mount", "-o", "loop,discard", image, mountPoint);
    }

    /** Stops all I/O of the file system without flushing its journal or the page cache. */
    private void shutDownFileSystem() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MethodHandle open = bindFunction("open", 2, ValueLayout.ADDRESS, ValueLayout.JAVA_INT);
            MethodHandle ioctl =
                    bindFunction("ioctl", 2, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS);
            int descriptor = (int) open.invokeExact(arena.allocateFrom(mountPoint.toString()), 0);
            MemorySegment flags = arena.allocateFrom(ValueLayout.JAVA_INT, EXT4_GOING_FLAGS_NOLOGFLUSH);
            int result = (int) ioctl.invokeExact(descriptor, EXT4_IOC_SHUTDOWN, flags);
            result |= (int) bindFunction("close", 1, ValueLayout.JAVA_INT).invokeExact(descriptor);
            if (result != 0) {
                throw new IOException("a system call returned " + result);
            }
        } catch (Throwable e) {
            throw new IOException("EXT4_IOC_SHUTDOWN failed on " + mountPoint, e);
        }
    }

    private static MethodHandle bindFunction(String name, int fixedParameterCount, ValueLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        MemorySegment function = linker.defaultLookup().findOrThrow(name);
        FunctionDescriptor signature = FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters);
        return fixedParameterCount < parameters.length
                ? linker.downcallHandle(function, signature, Linker.Option.firstVariadicArg(fixedParameterCount))
                : linker.downcallHandle(function, signature);
    }
}
