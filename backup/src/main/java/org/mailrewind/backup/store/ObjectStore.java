package org.mailrewind.backup.store;

import java.util.Optional;
import java.util.stream.Stream;

/** Objects under names with {@code /} as separator. Thread-safe. The methods block, and throw {@link BackupException}. */
public interface ObjectStore extends AutoCloseable {
    /** Must precede the writes and listings below the top-level directory {@code name}. */
    default void createRootDirectory(String name) {}

    /** Creates or replaces an object, atomically and durably. Like a deletion, it may take effect at any time after it has thrown. */
    void putObject(String name, byte[] content);

    Optional<byte[]> findObject(String name);

    /** Does nothing if the object is missing. */
    void deleteObject(String name);

    /** Returns the objects directly in {@code directory} that sort after {@code startAfter}, in any order and without the directory. */
    Stream<String> listObjects(String directory, String startAfter);

    /** Returns the directories directly in {@code directory}, which is empty for the top level. */
    Stream<String> listDirectories(String directory);

    @Override
    default void close() {}
}
