package org.mailrewind.store.database;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's shared library from its jar. */
final class NativeLibrary {
    private NativeLibrary() {}

    /**
     * Extracts the library, loads it and deletes the file at once. RocksDB alone relies on {@code deleteOnExit}, which
     * neither SIGKILL nor {@code Runtime.halt} runs, so every start of a node would leave a copy in the temporary
     * directory. A second call loads nothing.
     */
    static void loadLibrary() {
        try {
            Path directory = Files.createTempDirectory("rocksdbjni-");
            NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
                for (Path file : files) {
                    Files.delete(file);
                }
            }
            Files.delete(directory);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot extract RocksDB's library to java.io.tmpdir", e);
        }
        RocksDB.loadLibrary();
    }
}
