package org.mailrewind.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The requests for one mailbox's Sieve scripts. Each change returns what {@link #listScripts} does afterwards.
 *
 * @param operationId the import that the changes belong to, or null
 */
public record MailboxScripts(
        AdminClient client, String address, @Nullable String operationId) {
    public MailboxScripts(AdminClient client, String address) {
        this(client, address, null);
    }

    /** Returns {@code away} for {@code away.sieve}, and {@code dovecot} for {@code .dovecot.sieve}. */
    public static String getDefaultName(Path file) {
        return String.valueOf(file.getFileName()).replaceAll("^\\.|\\.sieve$", "");
    }

    public static Optional<String> findActiveName(JsonNode listing) {
        return listing.path("scripts")
                .valueStream()
                .filter(script -> script.path("active").asBoolean())
                .map(script -> script.path("name").asText())
                .findFirst();
    }

    public JsonNode listScripts() throws IOException, InterruptedException {
        return client.get(Resource.of("mailboxes", address, "scripts"));
    }

    public JsonNode getScript(String name) throws IOException, InterruptedException {
        return client.get(getResource(name));
    }

    public JsonNode putScript(String name, String source, boolean activates) throws IOException, InterruptedException {
        return client.send(
                "PUT",
                getResource(name),
                Json.createObject().put("source", source).put("activate", activates));
    }

    /** Stores a script without activating it. With {@code isExported}, it may have what only a new upload must not. */
    public void importScript(String name, String source, boolean isExported) throws IOException, InterruptedException {
        client.send(
                "PUT",
                getResource(name),
                Json.createObject().put("source", source).put("exported", isExported));
    }

    /** An empty {@code name} deactivates the active script. */
    public JsonNode activateScript(String name) throws IOException, InterruptedException {
        return activateScript(name, false);
    }

    /** With {@code isImport}, it fails if the active script was chosen on this server. */
    public JsonNode activateScript(String name, boolean isImport) throws IOException, InterruptedException {
        return client.send(
                "PUT",
                Resource.of("mailboxes", address, "active-script").with("operation_id", operationId),
                Json.createObject().put("name", name).put("import", isImport));
    }

    public JsonNode deleteScript(String name) throws IOException, InterruptedException {
        return client.delete(getResource(name));
    }

    private Resource getResource(String name) {
        return Resource.of("mailboxes", address, "scripts", name).with("operation_id", operationId);
    }
}
