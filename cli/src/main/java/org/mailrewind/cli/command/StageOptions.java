package org.mailrewind.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.Json;
import picocli.CommandLine.Option;

/** The options that limit {@code undo commit} to a stage. */
final class StageOptions {
    @Option(
            names = "--mailbox",
            paramLabel = "ADDRESS",
            description = "Cut only this mailbox over, and keep the undo open. Repeatable.")
    List<String> mailboxes = new ArrayList<>();

    @Option(
            names = "--domain",
            paramLabel = "DOMAIN",
            description = "Cut only this domain over, and keep the undo open. Repeatable.")
    List<String> domains = new ArrayList<>();

    @Option(
            names = "--percent",
            paramLabel = "N",
            description =
                    "Cut only N percent of the mailboxes, or of --domain, over, and keep the undo open. A higher N includes a lower one.")
    @Nullable
    Integer percent;

    boolean isPresent() {
        return percent != null || !mailboxes.isEmpty() || !domains.isEmpty();
    }

    ObjectNode toJson() {
        ObjectNode stage = Json.createObject().put("percent", percent);
        stage.set("mailboxes", Json.createArray(mailboxes));
        return stage.set("domains", Json.createArray(domains));
    }

    /** Returns a text such as {@code 10% of example.org}. */
    static String formatStage(JsonNode stage) {
        StringJoiner names = new StringJoiner(", ").setEmptyValue("all mailboxes");
        stage.path("mailboxes").forEach(name -> names.add(name.asText()));
        stage.path("domains").forEach(name -> names.add(name.asText()));
        int percent = stage.path("percent").asInt(100);
        return (percent == 100 ? "" : percent + "% of ") + names;
    }
}
