package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.escapeLines;
import static org.mailrewind.cli.output.Text.formatFields;
import static org.mailrewind.cli.output.Text.formatTable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "notice", description = "Set the sender and text of the email that tells a user what an undo changed.")
final class NoticeCommands extends BaseCommand {
    static final class Scope {
        @Option(
                names = "--domain",
                paramLabel = "DOMAIN",
                description = "Only for this domain's users. Default: the cluster.")
        @Nullable
        String domain;

        @Option(names = "--undo", paramLabel = "ID", description = "Only for this undo, whose commit has not started.")
        @Nullable
        String undoId;

        Resource addTo(Resource resource) {
            return resource.with("domain", domain).with("undo", undoId);
        }
    }

    @Command(name = "set", description = "Change the given parts of a wording. The other parts stay.")
    void setWording(
            @Mixin Scope scope,
            @Option(
                            names = "--sender",
                            paramLabel = "SENDER",
                            description = "The From field, such as `Help desk <help@example.com>`.")
                    @Nullable
                    String sender,
            @Option(names = "--subject", paramLabel = "SUBJECT", description = "The Subject field.") @Nullable
                    String subject,
            @Option(names = "--text", paramLabel = "FILE", description = "The plain text above the list of changes.")
                    @Nullable
                    Path textFile,
            @Option(
                            names = "--phrase",
                            paramLabel = "NAME=TEXT",
                            description = "Replace one of `notice phrases`. Repeatable.")
                    @Nullable
                    Map<String, String> phrases)
            throws IOException, InterruptedException {
        ObjectNode body = createWording(sender, subject, textFile);
        if (phrases != null) {
            phrases.forEach(body.putObject("phrases")::put);
        }
        printResult(
                getClient().post(scope.addTo(Resource.of("notice")), body),
                "The wording is set. Check it with `notice preview`.");
    }

    @Command(name = "reset", description = "Remove a wording. Notices that were sent do not change.")
    void resetWording(@Mixin Scope scope) throws IOException, InterruptedException {
        printResult(getClient().delete(scope.addTo(Resource.of("notice"))), "The wording is removed.");
    }

    @Command(name = "list", description = "List the wordings of the cluster, the domains and the open undos.")
    void listWordings() throws IOException, InterruptedException {
        printResult(
                getClient().get(Resource.of("notice")),
                result -> formatTable(result.path("wordings"), "scope", "name", "sender", "subject", "text"));
    }

    @Command(name = "phrases", description = "List the fixed phrases that `notice set --phrase` can translate.")
    void listPhrases() throws IOException, InterruptedException {
        printResult(
                getClient().get(Resource.of("notice")).path("default_phrases"),
                phrases -> phrases.propertyStream()
                        .map(phrase -> phrase.getKey() + "=" + phrase.getValue().asText())
                        .collect(Collectors.joining("\n")));
    }

    @Command(name = "preview", description = "Show the notice that a commit would send now.")
    void previewNotice(
            @Option(
                            names = "--mailbox",
                            paramLabel = "ADDRESS",
                            description = "List this mailbox's changes in the open undo. Default: an example.")
                    @Nullable
                    String mailbox,
            @Option(names = "--domain", paramLabel = "DOMAIN", description = "Show an example for this domain's users.")
                    @Nullable
                    String domain,
            @Option(
                            names = "--id",
                            paramLabel = "ID",
                            description = "The undo. Default: the only one that awaits its commit.")
                    @Nullable
                    String id,
            @Option(names = "--follow-up", description = "Use the wording of a follow-up notice.") boolean isFollowUp)
            throws IOException, InterruptedException {
        Resource preview = Resource.of("notice", "preview")
                .with("id", id)
                .with("mailbox", mailbox)
                .with("domain", domain)
                .with("follow_up", isFollowUp);
        printResult(
                getClient().get(preview),
                notice -> formatFields(notice, "from", "to", "subject") + "\n"
                        + escapeLines(notice.path("text").asText()));
    }

    static ObjectNode createWording(@Nullable String sender, @Nullable String subject, @Nullable Path textFile)
            throws IOException {
        return Json.createObject()
                .put("sender", sender)
                .put("subject", subject)
                .put("text", textFile == null ? null : readTextFile(textFile));
    }
}
