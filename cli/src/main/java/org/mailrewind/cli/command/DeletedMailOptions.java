package org.mailrewind.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import picocli.CommandLine.Option;

/** The options that {@code mailbox deleted} and {@code mailbox restore} share. */
final class DeletedMailOptions {
    @Option(names = "--folder", paramLabel = "NAME", description = "Only this folder and its subfolders.")
    @Nullable
    String folder;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description = "Only removals from this RFC 3339 time, or duration ago, on.")
    @Nullable
    String since;

    @Option(names = "--until", paramLabel = "TIME", description = "Only removals up to and including this time.")
    @Nullable
    String until;

    Resource addTo(Resource resource) {
        return resource.with("folder", folder).with("since", since).with("until", until);
    }

    ObjectNode toJson() {
        return Json.createObject().put("folder", folder).put("since", since).put("until", until);
    }
}
