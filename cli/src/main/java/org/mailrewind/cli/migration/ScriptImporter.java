package org.mailrewind.cli.migration;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.MailboxScripts;
import org.mailrewind.sieve.FolderNamespace;
import org.mailrewind.sieve.FolderReferences;
import org.mailrewind.sieve.SieveSyntaxException;
import org.mailrewind.sieve.UserScript;

/**
 * Copies Dovecot's Sieve scripts into a mailbox, and translates their folder names. It never replaces a script there. The active
 * script follows the source until someone chooses or edits it on this server.
 */
public final class ScriptImporter {
    /** {@code errors} has the cause and the effect for each file that was not imported. */
    public record Result(int importedCount, NavigableMap<Path, String> errors, List<String> warnings) {}

    private final SettingFiles files;
    private final MailboxScripts scripts;
    private final NavigableMap<Path, String> errors;
    private final Map<Path, String> names = new HashMap<>();
    private final Set<Path> importedFiles = new HashSet<>();
    private final List<String> warnings = new ArrayList<>();

    private ScriptImporter(SettingFiles files, MailboxScripts scripts) {
        this.files = files;
        this.scripts = scripts;
        errors = new TreeMap<>(files.getOmittedFiles());
    }

    public static Result importScripts(SettingFiles files, MailboxScripts scripts)
            throws IOException, InterruptedException {
        ScriptImporter importer = new ScriptImporter(files, scripts);
        if (files.getStart() != null && !files.getScripts().isEmpty()) {
            importer.importFiles(MaildirTree.find(files.getStart()));
        }
        return new Result(importer.importedFiles.size(), importer.errors, importer.warnings);
    }

    private void importFiles(MaildirTree tree) throws IOException, InterruptedException {
        Map<Path, FolderReferences> parsedScripts = new HashMap<>();
        for (Path file : files.getScripts().keySet()) {
            try {
                names.put(file, ScriptExporter.readScriptName(file));
                parsedScripts.put(
                        file, new FolderReferences(Files.readString(file).replaceFirst("^\uFEFF", "")));
            } catch (IOException | SieveSyntaxException e) {
                addError(file, e);
            }
        }
        boolean isExport = Files.exists(tree.root().resolve(MaildirFormat.SOURCE_FILE));
        FolderNamespace namespace = isExport
                ? FolderNamespace.SLASH
                : ScriptNamespaces.inferNamespace(List.copyOf(parsedScripts.values()), tree);
        List<Path> activeFiles = files.getScripts().keySet().stream()
                .filter(files.getScripts()::get)
                .toList();
        // The active script comes last, since it may include the others.
        for (Path file : parsedScripts.keySet().stream()
                .sorted()
                .sorted(Comparator.comparing(activeFiles::contains))
                .toList()) {
            try {
                String source = Objects.requireNonNull(parsedScripts.get(file)).translateSource(namespace);
                if (activeFiles.contains(file)) {
                    checkActiveScript(source, activeFiles.size());
                }
                storeScript(file, source, isExport);
            } catch (IOException | SieveSyntaxException e) {
                addError(file, e);
            }
        }
        if (activeFiles.size() == 1 || (activeFiles.isEmpty() && !files.hasBrokenLink())) {
            updateActiveScript(activeFiles.isEmpty() ? null : activeFiles.getFirst());
        }
        if (activeFiles.isEmpty() && !files.hasBrokenLink() && !isExport && !importedFiles.isEmpty()) {
            warnings.add(
                    "no Sieve script of the source is marked as active; if the old server ran one, use `sieve activate`");
        }
    }

    private void checkActiveScript(String source, int activeCount) throws IOException, SieveSyntaxException {
        if (activeCount > 1) {
            throw new IOException("the source has " + activeCount + " active scripts");
        }
        if (errors.keySet().stream().anyMatch(files.getScripts()::containsKey)
                && !UserScript.compile(source).getIncludedNames().isEmpty()) {
            // Without the rules of an optional include, the remaining ones could discard mail.
            throw new IOException("it may include a script that was not imported");
        }
    }

    private void storeScript(Path file, String source, boolean isExport) throws IOException, InterruptedException {
        String name = getName(file);
        if (!scripts.listScripts().findValuesAsText("name").contains(name)) {
            scripts.importScript(name, source, isExport);
            importedFiles.add(file);
        } else if (!scripts.getScript(name).path("source").asText().equals(source)) {
            throw new IOException("the mailbox has a different script named " + name);
        } else if (scripts.operationId() != null) {
            // The import that stored it may still be cancelled.
            scripts.importScript(name, source, isExport);
        }
    }

    /** {@code activeFile} is null if the source runs no script. */
    private void updateActiveScript(@Nullable Path activeFile) throws IOException, InterruptedException {
        JsonNode listing = scripts.listScripts();
        String currentName = MailboxScripts.findActiveName(listing).orElse("");
        boolean isUsable = activeFile != null && !errors.containsKey(activeFile);
        boolean hasLocalChoice = listing.path("has_local_choice").asBoolean();
        if (currentName.equals(activeFile == null ? "" : getName(activeFile))) {
            if (isUsable && !hasLocalChoice && scripts.operationId() != null) {
                // The import that activated it may still be cancelled.
                scripts.activateScript(currentName, true);
            }
            return;
        }
        // An active script that the source lacks may come from the import of another account.
        if (!hasLocalChoice && (currentName.isEmpty() ? isUsable : names.containsValue(currentName))) {
            scripts.activateScript(activeFile != null && isUsable ? getName(activeFile) : "", true);
        } else if (activeFile != null && isUsable && (!hasLocalChoice || importedFiles.contains(activeFile))) {
            errors.put(
                    activeFile,
                    "the source's active script is stored but inactive, because the mailbox has another choice; use `sieve activate`");
        }
    }

    private String getName(Path file) {
        return names.getOrDefault(file, "");
    }

    private void addError(Path file, Exception error) {
        String cause = switch (error) {
            case CharacterCodingException _ -> "it is not UTF-8 text";
            case AccessDeniedException _ -> "it is not readable";
            default -> error.getMessage();
        };
        errors.put(file, SettingFiles.SCRIPT_EFFECT + ": " + cause);
    }
}
