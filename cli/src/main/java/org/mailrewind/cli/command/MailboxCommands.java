package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.escapeText;
import static org.mailrewind.cli.output.Text.formatCount;
import static org.mailrewind.cli.output.Text.formatFields;
import static org.mailrewind.cli.output.Text.formatList;
import static org.mailrewind.cli.output.Text.formatSection;
import static org.mailrewind.cli.output.Text.formatTable;
import static org.mailrewind.cli.output.Text.formatValue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.MailboxScripts;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.migration.Importer;
import org.mailrewind.cli.migration.Importer.ExportedUids;
import org.mailrewind.cli.migration.MaildirExporter;
import org.mailrewind.cli.migration.MaildirReader;
import org.mailrewind.cli.migration.MboxReader;
import org.mailrewind.cli.migration.ScriptImporter;
import org.mailrewind.cli.migration.SettingFiles;
import org.mailrewind.cli.migration.SourceFolder;
import org.mailrewind.cli.output.ProgressBar;
import org.mailrewind.model.Address;
import org.mailrewind.model.FolderNames;
import org.mailrewind.security.PasswdFile;
import org.mailrewind.security.PasswordHashes;
import org.mailrewind.server.config.ByteSize;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "mailbox", description = "Create, inspect and migrate mailboxes.")
final class MailboxCommands extends BaseCommand {
    private static final int CREATE_BATCH_MAILBOXES = 5000;
    private static final int POLL_WAIT_MS = 5000;

    @Command(
            name = "create",
            description = "Create mailboxes from a Dovecot passwd-file. Existing mailboxes stay as they are.")
    void createMailboxes(
            @Option(
                            names = "--passwd-file",
                            required = true,
                            paramLabel = "FILE",
                            description = "Lines of address:{SCHEME}password. {PLAIN} is hashed first.")
                    Path file,
            @Option(
                            names = "--quota",
                            paramLabel = "SIZE",
                            description = "The quota of lines without a quota rule, such as 10GiB. Default: none.")
                    @Nullable
                    ByteSize quota)
            throws IOException, InterruptedException {
        Map<String, String> firstSpellings = new HashMap<>();
        List<PasswdFile.Entry> entries = PasswdFile.readEntries(requireFile(file), text -> {
            Address address = new Address(text);
            return firstSpellings.computeIfAbsent(address.getComparisonKey(), _ -> address.value());
        });
        AdminClient client = getClient();
        if (entries.size() > CREATE_BATCH_MAILBOXES) {
            checkAddressesAvailable(client, firstSpellings.keySet());
        }
        UnaryOperator<String> hasher = PasswordHashes.createWrappingHasher();
        AtomicLong hashedCount = new AtomicLong();
        long createdCount = 0;
        try (ProgressBar progress = new ProgressBar(getErrorOutput())) {
            for (int start = 0; start < entries.size(); start += CREATE_BATCH_MAILBOXES) {
                List<ObjectNode> batch =
                        entries
                                .subList(start, Math.min(entries.size(), start + CREATE_BATCH_MAILBOXES))
                                .parallelStream()
                                .map(entry -> {
                                    ObjectNode mailbox = Json.createObject()
                                            .put("address", entry.address())
                                            .put("password", hasher.apply(entry.passwordField()));
                                    if (hashedCount.incrementAndGet() % 100 == 0) {
                                        progress.updateCount("creating", hashedCount.get(), entries.size());
                                    }
                                    return mailbox.put(
                                            "quota_bytes",
                                            entry.quotaBytes().orElse(quota == null ? 0 : quota.bytes()));
                                })
                                .toList();
                ObjectNode body = Json.createObject();
                body.putArray("mailboxes").addAll(batch);
                createdCount += client.post(Resource.of("mailboxes"), body)
                        .path("created")
                        .asLong();
            }
        }
        long existingCount = entries.size() - createdCount;
        printResult(
                Json.createObject().put("created", createdCount).put("existing", existingCount),
                "Created " + formatCount(createdCount, "mailbox")
                        + (existingCount == 0 ? "." : "; " + formatCount(existingCount) + " already existed."));
    }

    /** The cluster checks only one batch at a time, so it would refuse a later batch after creating the earlier ones. */
    private static void checkAddressesAvailable(AdminClient client, Set<String> comparisonKeys)
            throws IOException, InterruptedException {
        for (JsonNode account :
                client.getAllPages(Resource.of("mailboxes"), "mailboxes").path("mailboxes")) {
            String address = account.path("address").asText();
            if ((account.hasNonNull("alias_of") || account.path("deleted").asBoolean())
                    && comparisonKeys.contains(new Address(address).getComparisonKey())) {
                throw new IOException("no mailbox was created: " + escapeText(address) + " is "
                        + (account.hasNonNull("alias_of") ? "an alias" : "a deleted mailbox"));
            }
        }
    }

    @Command(name = "list", description = "List mailboxes and aliases.")
    void listMailboxes(
            @Option(names = "--domain", paramLabel = "DOMAIN", description = "Only this domain.") @Nullable
                    String domain)
            throws IOException, InterruptedException {
        printResult(
                getClient().getAllPages(Resource.of("mailboxes").with("domain", domain), "mailboxes"),
                result -> formatTable(
                        result.path("mailboxes"),
                        "address",
                        "message_count",
                        "used_bytes",
                        "quota_bytes",
                        "alias_of",
                        "deleted"));
    }

    @Command(name = "show", description = "Show a mailbox and its folders.")
    void showMailbox(@Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address)
            throws IOException, InterruptedException {
        printResult(
                getClient().get(Resource.of("mailboxes", address)),
                result -> formatFields(
                                result,
                                "address",
                                "alias_of",
                                "deleted",
                                "shard",
                                "message_count",
                                "used_bytes",
                                "quota_bytes")
                        + formatSection(
                                "Folders",
                                result.path("folders"),
                                "name",
                                "message_count",
                                "unseen_count",
                                "size_bytes",
                                "uid_validity",
                                "uid_next"));
    }

    @Command(name = "history", description = "List the mailbox's retained verbs, oldest first.")
    void showHistory(
            @Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address,
            @Option(names = "--since", paramLabel = "TIME", description = "An RFC 3339 time, or a duration ago.")
                    @Nullable
                    String since)
            throws IOException, InterruptedException {
        printPages(
                Resource.of("mailboxes", address, "history").with("since", since),
                "verbs",
                "position",
                "time",
                "verb",
                "client_address",
                "operation_id",
                "description");
    }

    @Command(
            name = "deleted",
            description = "List the removed mail and folders that `mailbox restore` can bring back, newest first.")
    void listDeletedMail(
            @Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address,
            @Mixin DeletedMailOptions options,
            @Option(names = "--limit", paramLabel = "N", description = "The messages to list. Default: 100.") @Nullable
                    Integer limit)
            throws IOException, InterruptedException {
        printResult(
                getClient()
                        .get(options.addTo(Resource.of("mailboxes", address, "deleted"))
                                .with("limit", limit)),
                DeletedMailText::formatListing);
    }

    @Command(
            name = "restore",
            description = "Bring back removed mail and folders. It only adds, and adds nothing when repeated.")
    int restoreMail(
            @Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address,
            @Mixin DeletedMailOptions options,
            @Option(
                            names = "--into",
                            paramLabel = "NAME",
                            description =
                                    "Put all messages into this folder. Default: each into the folder that it left.")
                    @Nullable
                    String destination,
            @Option(names = "--dry-run", description = "Count what would return, and change nothing.") boolean dryRun)
            throws IOException, InterruptedException {
        getClient().waitForUpgrade("restore");
        JsonNode result = getClient()
                .post(
                        Resource.of("mailboxes", address, "restores"),
                        options.toJson().put("into", destination).put("dry_run", dryRun));
        if (dryRun) {
            printResult(result, DeletedMailText::formatDryRun);
            return ExitCode.OK;
        }
        JsonNode operation = waitForOperation(result);
        int exitCode = printOperation(operation);
        if (exitCode == ExitCode.OK && operation.path("messages_restored").asLong() == 0) {
            getErrorOutput()
                    .println("mailrewind: no removed message matches; `mailbox deleted` lists those that can return");
        }
        return exitCode;
    }

    @Command(
            name = "set-password",
            description = "Set a password, read from the terminal or from the first line of standard input.")
    void setPassword(
            @Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address,
            @Option(names = "--hashed", description = "The input is {SCHEME}hash instead of a password.")
                    boolean hashed)
            throws IOException, InterruptedException {
        String input = Prompts.readSecret("New password for " + escapeText(address) + ": ");
        if (input.isEmpty()) {
            throw new IOException("the password is empty; type it, or pipe it to standard input");
        }
        ObjectNode body = Json.createObject().put("password", hashed ? input : PasswordHashes.hashPassword(input));
        printResult(
                getClient().send("PATCH", Resource.of("mailboxes", address), body),
                "Changed the password of " + address + ".");
    }

    @Command(name = "set-quota", description = "Limit the size of a mailbox.")
    void setQuota(
            @Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address,
            @Parameters(paramLabel = "SIZE", description = "Such as 10GiB. 0 removes the limit.") ByteSize quota)
            throws IOException, InterruptedException {
        printResult(
                getClient()
                        .send(
                                "PATCH",
                                Resource.of("mailboxes", address),
                                Json.createObject().put("quota_bytes", quota.bytes())),
                "The quota of " + address + " is " + (quota.bytes() == 0 ? "unlimited" : quota) + ".");
    }

    @Command(name = "delete", description = "Delete a mailbox. An undo can restore it within the retention window.")
    int deleteMailbox(@Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address)
            throws IOException, InterruptedException {
        return printOperation(waitForOperation(getClient().delete(Resource.of("mailboxes", address))));
    }

    @Command(
            name = "purge",
            description = "Remove old messages from a folder. An undo can restore them within the retention window.")
    int purgeFolder(
            @Option(
                            names = "--folder",
                            required = true,
                            paramLabel = "NAME",
                            description = "The folder, such as Trash.")
                    String folder,
            @Option(
                            names = "--older-than",
                            required = true,
                            paramLabel = "DURATION",
                            description =
                                    "The time since a message arrived in the folder, such as 30d. 0s matches all.")
                    Duration age,
            @Option(names = "--mailbox", paramLabel = "ADDRESS", description = "Default: every mailbox.") @Nullable
                    String mailbox,
            @Option(names = "--dry-run", description = "Count the matching messages and remove none.") boolean dryRun)
            throws IOException, InterruptedException {
        ObjectNode body = Json.createObject()
                .put("folder", folder)
                .put("older_than", age.toString())
                .put("mailbox", mailbox);
        getClient().waitForUpgrade("purge");
        if (dryRun) {
            printResult(
                    previewPurge(body),
                    result -> "The purge would remove "
                            + formatCount(result.path("messages_matched").asLong(), "message")
                            + ". Nothing was changed.");
            return ExitCode.OK;
        }
        JsonNode operation = waitForOperation(getClient().post(Resource.of("purges"), body));
        int exitCode = printOperation(operation);
        if (exitCode == ExitCode.OK
                && operation.path("messages_removed").asLong() == 0
                && !FolderNames.isPermanent(folder)) {
            previewPurge(body);
        }
        return exitCode;
    }

    /** Returns the result of a dry run, and warns if its folder's name matches nothing. */
    private JsonNode previewPurge(ObjectNode body) throws IOException, InterruptedException {
        JsonNode preview = getClient().post(Resource.of("purges"), body.put("dry_run", true));
        if (!preview.path("folder_exists").asBoolean(true)) {
            getErrorOutput()
                    .println("mailrewind: warning: "
                            + (preview.hasNonNull("mailbox") ? "the mailbox has no" : "no mailbox has a")
                            + " folder named " + formatValue(preview.path("folder"))
                            + "; `mailbox show` lists a mailbox's folders");
        }
        return preview;
    }

    @Command(
            name = "import",
            description =
                    "Copy a Maildir or an mbox file into an existing mailbox, unfiltered. Run it again to resume.")
    int importMail(
            @Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address,
            @Option(
                            names = "--maildir",
                            paramLabel = "DIRECTORY",
                            description =
                                    "A Maildir with its subfolders, or one of its folders. Dovecot's UIDs and keywords are kept.")
                    @Nullable
                    Path maildir,
            @Option(
                            names = "--mbox",
                            paramLabel = "FILE",
                            description =
                                    "An mbox file. Its dates without a zone are in the zone of $TZ or of this machine.")
                    @Nullable
                    Path mbox,
            @Option(
                            names = "--folder",
                            paramLabel = "NAME",
                            description =
                                    "The destination of the mbox file or the top Maildir folder. Default: INBOX, or that folder's own name.")
                    @Nullable
                    String folder,
            @Option(
                            names = "--keep-uids",
                            description =
                                    "Keep the UIDs of an export, so that clients download nothing again. Safe only for the mailbox's first restore since that export.")
                    boolean keepsUids,
            @Option(
                            names = "--mail-only",
                            description =
                                    "Import no Sieve scripts, and do not list the other filters and ACLs, which are never imported.")
                    boolean isMailOnly)
            throws IOException, InterruptedException {
        List<SourceFolder> folders;
        if (maildir != null && mbox == null) {
            folders = folder == null ? MaildirReader.readFolders(maildir) : MaildirReader.readFolders(maildir, folder);
        } else if (mbox != null && maildir == null) {
            folders = List.of(MboxReader.readFolder(
                    requireFile(mbox), Objects.requireNonNullElse(folder, "INBOX"), ZoneId.systemDefault()));
        } else {
            throw createUsageError("give either --maildir DIRECTORY or --mbox FILE");
        }
        SettingFiles settings = new SettingFiles();
        // Mail that goes into a folder may be someone else's, whose forwards must not apply to this mailbox.
        if (maildir != null && !isMailOnly && (folder == null || folder.equalsIgnoreCase("INBOX"))) {
            settings.addFiles(maildir);
        }
        getClient().waitForUpgrade("import");
        JsonNode operation =
                waitForOperation(getClient().post(Resource.of("mailboxes", address, "imports"), Json.createObject()));
        String operationId = operation.path("operation_id").asText();
        ObjectNode result;
        try (ProgressBar progress = new ProgressBar(getErrorOutput())) {
            result = new Importer(
                            getClient(),
                            address,
                            operationId,
                            keepsUids ? ExportedUids.KEEP : ExportedUids.RENEW,
                            progress)
                    .importFolders(folders);
        }
        ScriptImporter.Result scripts =
                ScriptImporter.importScripts(settings, new MailboxScripts(getClient(), address, operationId));
        result.put("scripts", scripts.importedCount())
                .put("operation_id", operationId)
                .set("rewind_point", operation.path("rewind_point"));
        scripts.warnings().forEach(result.withArrayProperty("warnings")::add);
        scripts.errors()
                .forEach((file, effect) -> result.withArrayProperty("failures")
                        .addObject()
                        .put("source", file.toString())
                        .put("error", effect + "; --mail-only accepts that"));
        printResult(
                result,
                _ -> formatFields(result, "operation_id", "folders", "imported", "existing", "scripts")
                        + formatRevertHint(operation) + "\n"
                        + formatList("Warnings", result.path("warnings"))
                        + formatSection("Not imported", result.path("failures"), "source", "error"));
        return reportFailures(result, "imported");
    }

    @Command(
            name = "export",
            description = "Write a mailbox to a Maildir, with its flags, dates and UIDs. Run it again to resume.")
    int exportMail(
            @Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address,
            @Option(
                            names = "--maildir",
                            required = true,
                            paramLabel = "DIRECTORY",
                            description = "A new directory, or that of an earlier export.")
                    Path maildir)
            throws IOException, InterruptedException {
        ObjectNode result;
        try (ProgressBar progress = new ProgressBar(getErrorOutput())) {
            result = new MaildirExporter(getClient(), address, progress).exportMailbox(maildir);
        }
        printResult(
                result,
                _ -> formatFields(result, "folders", "exported", "existing", "scripts")
                        + formatList("Warnings", result.path("warnings"))
                        + formatSection("Not exported", result.path("failures"), "folder", "error"));
        return reportFailures(result, "exported");
    }

    /** Returns the exit status of an import or export. */
    private int reportFailures(JsonNode result, String participle) {
        if (result.path("failures").isEmpty()) {
            return ExitCode.OK;
        }
        getErrorOutput()
                .println("mailrewind: " + formatCount(result.path("failures").size(), "item") + " could not be "
                        + participle + ". Fix the cause and run the command again.");
        return ExitCode.SOFTWARE;
    }

    private JsonNode waitForOperation(JsonNode started) throws IOException, InterruptedException {
        String id = started.path("operation_id").asText();
        JsonNode operation = started;
        while (operation.path("running").asBoolean()) {
            operation = getClient().get(Resource.of("operations", id).with("wait_ms", POLL_WAIT_MS));
        }
        return operation;
    }

    private int printOperation(JsonNode operation) {
        String countField =
                operation.path("kind").asText().equals("restore") ? "messages_restored" : "messages_removed";
        if (operation.hasNonNull("error")) {
            printResult(operation, result -> formatFields(result, "operation_id", "kind"));
            getErrorOutput().println("mailrewind: " + formatValue(operation.path("error")));
            return ExitCode.SOFTWARE;
        }
        printResult(
                operation,
                result -> formatFields(result, "operation_id", "kind", "mailbox", "folder", countField)
                        + formatRevertHint(result));
        return ExitCode.OK;
    }

    private static String formatRevertHint(JsonNode operation) {
        return "To revert it: mailrewind undo run --to " + formatValue(operation.path("rewind_point"))
                + " --cancel-operation " + formatValue(operation.path("operation_id"));
    }
}
