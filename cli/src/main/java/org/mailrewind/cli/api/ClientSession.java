package org.mailrewind.cli.api;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Names the login or job that runs this command, so that the cluster can tell it from others with the same token. */
final class ClientSession {
    static final String ID = readSessionId();

    /** In /proc/PID/stat, counted from the field after the command's name. */
    private static final int SESSION_FIELD_INDEX = 3;

    private ClientSession() {}

    /** Returns the POSIX session id or, on a system without /proc, the parent's process id. */
    private static String readSessionId() {
        try {
            String status = Files.readString(Path.of("/proc/self/stat"), StandardCharsets.ISO_8859_1);
            return status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[SESSION_FIELD_INDEX];
        } catch (IOException _) {
            return String.valueOf(ProcessHandle.current()
                    .parent()
                    .orElse(ProcessHandle.current())
                    .pid());
        }
    }
}
