package org.mailrewind.faulttests.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Runs the external programs that set up and damage a cluster. */
public final class Programs {
    private Programs() {}

    /** Runs a program to its end and returns its output. Each word is converted by {@code toString}. */
    public static String runProgram(Object... words) throws IOException {
        List<String> command = Arrays.stream(words).map(String::valueOf).toList();
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
        return output;
    }
}
