package org.mailrewind.cli.migration;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Linux's {@code syncfs}, which makes any number of files durable with one commit of the file system. Thread-safe. */
final class FileSystemSync implements Closeable {
    /** Earlier kernels do not report write errors to {@code syncfs}. */
    private static final Version MIN_KERNEL_VERSION = Version.parse("5.8");

    /** On others, such as FUSE, {@code syncfs} may guarantee less than {@code fsync}. */
    private static final Set<String> FILE_SYSTEM_TYPES = Set.of("ext4", "xfs", "btrfs");

    private final Path directory;
    private final MemorySegment directoryStream;
    private final int descriptor;

    /** Open it before writing, because {@code syncfs} reports the write errors since its descriptor was opened. */
    FileSystemSync(Path directory) throws IOException {
        this.directory = directory;
        try (Arena arena = Arena.ofConfined()) {
            byte[] path = (directory + "\0").getBytes(Charset.forName(System.getProperty("native.encoding")));
            directoryStream = (MemorySegment)
                    callNative("opendir", FunctionDescriptor.of(ADDRESS, ADDRESS), arena.allocateFrom(JAVA_BYTE, path));
        }
        if (directoryStream.equals(MemorySegment.NULL)) {
            throw new IOException("cannot open the directory " + directory);
        }
        descriptor = (int) callNative("dirfd", FunctionDescriptor.of(JAVA_INT, ADDRESS), directoryStream);
    }

    static boolean isSupported(Path directory) throws IOException {
        return System.getProperty("os.name").equals("Linux")
                && isReliableKernel(System.getProperty("os.version"))
                && FILE_SYSTEM_TYPES.contains(Files.getFileStore(directory).type());
    }

    static boolean isReliableKernel(String release) {
        return Version.parse(release.replaceFirst("([0-9]+\\.[0-9]+).*", "$1")).compareTo(MIN_KERNEL_VERSION) >= 0;
    }

    /** Returns once everything that was written to the directory's file system before the call is durable. */
    void syncFiles() throws IOException {
        if ((int) callNative("syncfs", FunctionDescriptor.of(JAVA_INT, JAVA_INT), descriptor) != 0) {
            throw new IOException("syncfs failed for " + directory + "; check its free space and the kernel log");
        }
    }

    @Override
    public void close() throws IOException {
        callNative("closedir", FunctionDescriptor.of(JAVA_INT, ADDRESS), directoryStream);
    }

    private static Object callNative(String name, FunctionDescriptor signature, Object argument) throws IOException {
        Linker linker = Linker.nativeLinker();
        try {
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature)
                    .invoke(argument);
        } catch (Throwable e) {
            throw new IOException("cannot call " + name, e);
        }
    }
}
