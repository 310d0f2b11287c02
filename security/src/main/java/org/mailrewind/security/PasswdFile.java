package org.mailrewind.security;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/** Parses Dovecot's passwd-file format, {@code address:{SCHEME}password[:uid:gid:gecos:home:shell:extra]}, in UTF-8. */
public final class PasswdFile {
    private static final int MAX_REPORTED_ERRORS = 20;

    /**
     * One valid line.
     *
     * @param passwordField may be plaintext: store {@link PasswordHashes#toStoredHash} of it
     * @param quotaBytes empty if the line has no quota rule; 0 is unlimited
     */
    public record Entry(int lineNumber, String address, String passwordField, OptionalLong quotaBytes) {
        @Override
        public String toString() {
            return "line " + lineNumber + " (" + address + ")";
        }
    }

    private PasswdFile() {}

    /**
     * Returns every entry, or fails naming the invalid lines, so that a caller never acts on part of a file.
     *
     * @param normalizeAddress returns the case-folded address or throws {@link IllegalArgumentException}
     */
    public static List<Entry> readEntries(Path file, UnaryOperator<String> normalizeAddress) throws IOException {
        List<Entry> entries = new ArrayList<>();
        Map<String, Entry> entriesByAddress = new HashMap<>();
        List<String> errors = new ArrayList<>();
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            int lineNumber = 0;
            for (String line = reader.readLine();
                    line != null && errors.size() < MAX_REPORTED_ERRORS;
                    line = reader.readLine()) {
                lineNumber++;
                String text = (line.startsWith("\uFEFF") ? line.substring(1) : line).strip();
                if (text.isEmpty() || text.startsWith("#")) {
                    continue;
                }
                try {
                    Entry entry = parseLine(lineNumber, text, normalizeAddress);
                    Entry previous = entriesByAddress.putIfAbsent(entry.address(), entry);
                    if (previous == null) {
                        entries.add(entry);
                    } else if (!previous.passwordField().equals(entry.passwordField())
                            || !previous.quotaBytes().equals(entry.quotaBytes())) {
                        String difference = previous.quotaBytes().equals(entry.quotaBytes()) ? "password" : "quota";
                        throw new IllegalArgumentException(entry.address() + " has another " + difference + " on line "
                                + previous.lineNumber() + "; remove one of the lines");
                    }
                } catch (IllegalArgumentException e) {
                    errors.add(file + ": line " + lineNumber + ": " + e.getMessage());
                }
            }
        } catch (CharacterCodingException e) {
            throw new IOException(file + " is not UTF-8 text; save it with the UTF-8 encoding", e);
        }
        if (!errors.isEmpty()) {
            throw new IOException(String.join("\n", errors));
        }
        if (entries.isEmpty()) {
            throw new IOException(file + " has no address:{SCHEME}password line");
        }
        return entries;
    }

    private static Entry parseLine(int lineNumber, String line, UnaryOperator<String> normalizeAddress) {
        String[] fields = line.split(":", -1);
        if (fields.length < 2) {
            throw new IllegalArgumentException("expected address:{SCHEME}password, but the line has no colon");
        }
        String passwordField = fields[1].stripLeading();
        PasswordHashes.validateField(passwordField);
        // Dovecot's third and fourth fields are uid and gid. A lone non-numeric third field is a cut password.
        if (fields.length == 3 && PasswordHashes.isPlaintext(passwordField) && !fields[2].matches("\\d*")) {
            throw new IllegalArgumentException(
                    "a colon ends the password field; set a password that contains one with `mailbox set-password`");
        }
        return new Entry(
                lineNumber,
                normalizeAddress.apply(fields[0].strip()),
                passwordField,
                PasswdExtraFields.parseQuota(List.of(fields).subList(2, fields.length)));
    }
}
