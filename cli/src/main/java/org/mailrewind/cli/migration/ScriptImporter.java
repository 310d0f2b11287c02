package org.mailrewind.cli.migration;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.mailrewind.cli.api.MailboxScripts;
import org.mailrewind.sieve.SieveSyntaxException;
import org.mailrewind.sieve.UserScript;

/** Copies Dovecot's Sieve scripts into a mailbox. It never replaces a script there, or deactivates one. */
public final class ScriptImporter {
    /** {@code errors} has the cause and the effect for each file that was not imported. */
    public record Result(int importedCount, NavigableMap<Path, String> errors) {}

    private ScriptImporter() {}

    public static Result importScripts(SettingFiles files, MailboxScripts scripts) throws InterruptedException {
        NavigableMap<Path, String> errors = new TreeMap<>(files.getOmittedFiles());
        long activeCount = files.getScripts().values().stream()
                .filter(isActive -> isActive)
                .count();
        int importedCount = 0;
        // The active script comes last, since it may include the others.
        for (Map.Entry<Path, Boolean> script : files.getScripts().entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList()) {
            try {
                if (script.getValue() && activeCount > 1) {
                    throw new IOException("the source has " + activeCount + " active scripts");
                }
                if (script.getValue()
                        && errors.keySet().stream().anyMatch(files.getScripts()::containsKey)
                        && hasIncludes(script.getKey())) {
                    // Without the rules of an optional include, the remaining ones could discard mail.
                    throw new IOException("it may include a script that was not imported");
                }
                importedCount += importScript(script.getKey(), script.getValue(), scripts) ? 1 : 0;
            } catch (IOException e) {
                String cause = switch (e) {
                    case CharacterCodingException _ -> "it is not UTF-8 text";
                    case AccessDeniedException _ -> "it is not readable";
                    default -> e.getMessage();
                };
                errors.put(script.getKey(), SettingFiles.SCRIPT_EFFECT + ": " + cause);
            }
        }
        return new Result(importedCount, errors);
    }

    private static boolean hasIncludes(Path file) throws IOException {
        try {
            return !UserScript.compile(Files.readString(file))
                    .getIncludedNames()
                    .isEmpty();
        } catch (SieveSyntaxException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Returns false if the mailbox has the script already. */
    private static boolean importScript(Path file, boolean isActive, MailboxScripts scripts)
            throws IOException, InterruptedException {
        String name = ScriptExporter.readScriptName(file);
        String source = Files.readString(file).replaceFirst("^\uFEFF", "");
        JsonNode listing = scripts.listScripts();
        if (listing.findValuesAsText("name").contains(name)) {
            if (!scripts.getScript(name).path("source").asText().equals(source)) {
                throw new IOException("the mailbox has a different script named " + name);
            }
            return false;
        }
        if (isActive && MailboxScripts.findActiveName(listing).isPresent()) {
            throw new IOException("the mailbox has another active script");
        }
        scripts.putScript(name, source, isActive);
        return true;
    }
}
