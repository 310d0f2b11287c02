package org.mailrewind.systemtests.undo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.model.FolderNames;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.TestCluster;

/** Runs the model's steps on a new mailbox, through IMAP, SMTP and the admin API. */
final class RestoreSteps implements AutoCloseable {
    /** Files each email into the folder that its subject names. */
    static final String FILTER = """
            require ["fileinto", "variables"];
            if header :matches "Subject" "*" { fileinto "${1}"; }
            """;

    private static final String CANCELLED_CLIENT = "127.0.0.2";

    private final TestCluster cluster;
    private final AdminClient admin;
    private final ApiOperator operator;
    private final String address;
    private final ImapUser owner;
    private final ImapUser cancelledUser;
    private final String rewindPoint;
    private final List<String> cancelledOperations = new ArrayList<>();
    private final Set<String> cancelledClients = new HashSet<>();
    private final List<String> undoIds = new ArrayList<>();
    private boolean isToBeCancelled;

    RestoreSteps(TestCluster cluster) throws IOException, InterruptedException {
        this.cluster = cluster;
        admin = cluster.createAdminClient();
        operator = new ApiOperator(cluster);
        address = cluster.takeUnusedMailbox();
        owner = new ImapUser(cluster, address);
        cancelledUser = new ImapUser(cluster, address, InetAddress.ofLiteral(CANCELLED_CLIENT));
        owner.runCommands("CREATE Work");
        rewindPoint = createSnapshot();
    }

    /** Returns each message's folder and flags after {@code steps}, in lower case and ascending order. */
    List<String> runSteps(String steps) throws Exception {
        for (String step : steps.split("; ", -1)) {
            List<String> words = new ArrayList<>(List.of(step.split(" ")));
            isToBeCancelled = words.remove("X");
            runStep(words.removeFirst(), words);
        }
        return owner.listAllMessages().stream()
                .filter(message -> !message.isNotice())
                .map(message -> (message.folder() + String.join("", message.flags())).toLowerCase(Locale.ROOT))
                .sorted()
                .toList();
    }

    private void runStep(String command, List<String> words) throws Exception {
        switch (command) {
            case "deliver" -> cluster.deliver(address, words.getFirst());
            case "import-new" ->
                importEmail(words.getFirst(), Emails.build(address, "imported").getBytes(UTF_8));
            case "import-duplicate" -> importEmail(words.getFirst(), downloadFirstEmail());
            case "restore" ->
                runOperation(
                        getResource("restores"),
                        Json.createObject().put("folder", words.get(0)).put("into", words.get(1)));
            case "purge" ->
                runOperation(
                        Resource.of("purges"),
                        Json.createObject()
                                .put("mailbox", address)
                                .put("folder", words.getFirst())
                                .put("older_than", "0s"));
            case "repair" ->
                runUndo(Map.of(
                        "filter",
                        "require \"fileinto\"; fileinto \"" + words.getFirst() + "\";",
                        "until",
                        createSnapshot()));
            case "cancel" ->
                runUndo(Map.of("cancel_operations", cancelledOperations, "cancel_clients", cancelledClients));
            case "revert" ->
                runUndo(Map.of(
                        "revert_undos",
                        List.of(undoIds.get(words.isEmpty() ? 0 : Integer.parseInt(words.getFirst()) - 1))));
            case "delete-folder" -> getUser().runCommands("EXAMINE INBOX", "DELETE " + words.getFirst());
            case "rename" -> getUser().runCommands("RENAME " + words.get(0) + " " + words.get(1));
            case "assert-folders" ->
                assertThat(owner.listFolders())
                        .filteredOn(name -> !FolderNames.isPermanent(name))
                        .isEqualTo(words);
            default -> {
                runMessageStep(getUser(), command, words.getFirst(), words.getLast());
                getUser().runCommands("UNSELECT");
            }
        }
    }

    private static void runMessageStep(ImapUser user, String command, String folder, String argument)
            throws IOException {
        user.runCommands("SELECT " + folder);
        String uids = user.runCommand("UID SEARCH UNKEYWORD $UndoNotice")
                .getFirst()
                .replace("* SEARCH ", "")
                .replace(' ', ',');
        if (command.matches("move|copy.*") && !user.listFolders().contains(argument)) {
            user.runCommands("CREATE " + argument);
        }
        switch (command) {
            case "fetch" -> user.runCommands("UID FETCH " + uids + " BODY.PEEK[]");
            case "open" -> user.runCommands("UID FETCH " + uids + " BODY[]");
            case "add" -> user.runCommands("UID STORE " + uids + " +FLAGS.SILENT (" + argument + ")");
            case "move", "copy" -> user.runCommands("UID " + command + " " + uids + " " + argument);
            case "delete" ->
                user.runCommands("UID STORE " + uids + " +FLAGS.SILENT (\\Deleted)", "UID EXPUNGE " + uids);
            case "copy-move" -> {
                user.runCommands("UID COPY " + uids + " " + argument);
                runMessageStep(user, "delete", folder, "");
            }
            case "append" -> {
                List<String> lines = user.runCommand("UID FETCH " + uids + " BODY.PEEK[]");
                String email = String.join("\r\n", lines.subList(1, lines.size() - 2)) + "\r\n";
                user.runCommands("APPEND " + argument + " {" + email.length() + "+}\r\n" + email);
            }
            default -> throw new IllegalArgumentException("unknown command=" + command);
        }
    }

    private ImapUser getUser() {
        if (isToBeCancelled) {
            cancelledClients.add(CANCELLED_CLIENT + "/31");
        }
        return isToBeCancelled ? cancelledUser : owner;
    }

    private byte[] downloadFirstEmail() throws IOException, InterruptedException {
        return admin.download(Resource.of(
                "mailboxes",
                address,
                "emails",
                operator.listVerbs(address).findValues("email_ids").stream()
                        .flatMap(JsonNode::valueStream)
                        .findFirst()
                        .orElseThrow()
                        .asText()));
    }

    private void importEmail(String folder, byte[] email) throws IOException, InterruptedException {
        String id = runOperation(getResource("imports"), Json.createObject());
        admin.post(
                getResource("folders").with("operation_id", id),
                Json.createObject().put("name", folder));
        admin.uploadEmail(
                getResource("messages")
                        .with("operation_id", id)
                        .with("folder", folder)
                        .with("source_id", id),
                email);
    }

    private String runOperation(Resource resource, ObjectNode body) throws IOException, InterruptedException {
        String id = admin.post(resource, body).required("operation_id").asText();
        TestCluster.waitUntil(
                id + " has ended",
                () -> !admin.get(Resource.of("operations", id))
                        .required("running")
                        .asBoolean());
        if (isToBeCancelled) {
            cancelledOperations.add(id);
        }
        return id;
    }

    private void runUndo(Map<String, Object> repair) throws IOException, InterruptedException {
        Map<String, Object> fields = new HashMap<>(repair);
        fields.putAll(Map.of("to", rewindPoint, "mailboxes", List.of(address)));
        undoIds.add(operator.runUndo(fields).required("id").asText());
    }

    private String createSnapshot() throws IOException, InterruptedException {
        String name = UUID.randomUUID().toString();
        admin.post(Resource.of("snapshots"), Json.createObject().put("name", name));
        return "snapshot:" + name;
    }

    private Resource getResource(String name) {
        return Resource.of("mailboxes", address, name);
    }

    @Override
    public void close() throws IOException {
        try (owner) {
            cancelledUser.close();
        }
    }
}
