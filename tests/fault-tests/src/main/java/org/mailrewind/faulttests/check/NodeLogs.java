package org.mailrewind.faulttests.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds defects that clients cannot see, because the other replicas hide them and a restart clears the warning. */
public final class NodeLogs {
    private static final String FILE_GLOB = "storage*.log";
    private static final Map<String, Promise> PROMISES_BY_MESSAGE =
            Map.of("Checksum mismatch", Promise.REPLICAS_AGREE, "HaltException", Promise.NO_REPLICA_HALTS);

    private NodeLogs() {}

    /** Checks the logs of the storage nodes in {@code directory}. */
    public static void checkLogs(Path directory, Consumer<Violation> violations) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, FILE_GLOB)) {
            for (Path file : files) {
                try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
                    lines.forEach(line -> PROMISES_BY_MESSAGE.forEach((message, promise) -> {
                        if (line.contains(message)) {
                            violations.accept(new Violation(promise, file + " has " + line));
                        }
                    }));
                }
            }
        }
    }
}
