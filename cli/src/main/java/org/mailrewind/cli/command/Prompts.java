package org.mailrewind.cli.command;

import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** Reads answers from the terminal or from standard input. The end of the input is an empty answer. */
final class Prompts {
    private Prompts() {}

    @SuppressWarnings("SystemConsoleNull") // Null without a terminal since JDK 25.
    static String readSecret(String prompt) throws IOException {
        Console console = System.console();
        if (console == null) {
            return readLine();
        }
        char[] secret = console.readPassword("%s", prompt);
        String text = secret == null ? "" : new String(secret);
        if (text.contains("\uFFFD")) {
            throw new IOException("the input is not valid in the terminal's encoding, " + console.charset());
        }
        return text;
    }

    /** Returns whether standard input and output are a terminal. */
    @SuppressWarnings("SystemConsoleNull")
    static boolean isInteractive() {
        return System.console() != null;
    }

    static boolean readConfirmation() throws IOException {
        return readLine().strip().matches("(?i)y|yes");
    }

    private static String readLine() throws IOException {
        BufferedReader input =
                new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8.newDecoder()));
        try {
            return Objects.requireNonNullElse(input.readLine(), "").replaceFirst("^\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw new IOException("the standard input is not UTF-8 text", e);
        }
    }
}
