package org.mailrewind.cli.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.mailrewind.cli.api.MailboxScripts;

/** Writes a mailbox's Sieve scripts in Dovecot's layout: one file for each, and a symbolic link to the active one. */
final class ScriptExporter {
    static final String DIRECTORY_NAME = "mailrewind-sieve";

    /** Every file system and locale can store these names. Any other is in a second file, with {@link #NAME_SUFFIX}. */
    private static final Pattern PORTABLE_NAME = Pattern.compile("\\w[\\w .,+()-]{0,200}");

    private static final String NAME_SUFFIX = ".name";

    private ScriptExporter() {}

    /** Returns the number of scripts. Deleted ones leave the export, since an optional include would run them again. */
    static int exportScripts(MailboxScripts scripts, Path root) throws IOException, InterruptedException {
        JsonNode listing = scripts.listScripts().path("scripts");
        Path directory = root.resolve(DIRECTORY_NAME);
        if (listing.isEmpty() && Files.notExists(directory)) {
            return 0;
        }
        Path temporaryLink = Files.createDirectories(directory.resolve("tmp")).resolve(SettingFiles.ACTIVE_SCRIPT_FILE);
        Set<String> currentFileNames = new HashSet<>(Set.of("tmp"));
        try (MaildirWriter writer = new MaildirWriter(directory, 0)) {
            for (JsonNode script : listing) {
                String name = script.path("name").asText();
                boolean isPortable = PORTABLE_NAME.matcher(name).matches();
                String fileName = (isPortable ? name : "@" + UUID.nameUUIDFromBytes(name.getBytes(UTF_8))) + ".sieve";
                if (!isPortable) {
                    writer.writeControlFile(fileName + NAME_SUFFIX, name);
                    currentFileNames.add(fileName + NAME_SUFFIX);
                }
                writer.writeControlFile(
                        fileName, scripts.getScript(name).path("source").asText());
                currentFileNames.add(fileName);
                if (script.path("active").asBoolean()) {
                    Files.deleteIfExists(temporaryLink);
                    Files.createSymbolicLink(temporaryLink, Path.of(fileName));
                    writer.renameTemporaryFiles(List.of(directory.resolve(SettingFiles.ACTIVE_SCRIPT_FILE)));
                    currentFileNames.add(SettingFiles.ACTIVE_SCRIPT_FILE);
                }
            }
        }
        try (DirectoryStream<Path> outdatedFiles = Files.newDirectoryStream(
                directory, file -> !currentFileNames.contains(file.getFileName().toString()))) {
            for (Path file : outdatedFiles) {
                Files.delete(file);
            }
        }
        MaildirWriter.syncDirectory(directory);
        return listing.size();
    }

    /** Returns the name of the script in {@code file}, which an export or Dovecot has written. */
    static String readScriptName(Path file) throws IOException {
        Path nameFile = file.resolveSibling(file.getFileName() + NAME_SUFFIX);
        return Files.isRegularFile(nameFile) ? Files.readString(nameFile) : MailboxScripts.getDefaultName(file);
    }
}
