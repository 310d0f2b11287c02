package org.mailrewind.systemtests.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Map;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.systemtests.fixture.TestCluster;

/** Sets filters and runs undos through the admin API, which saves starting a JVM for each. */
final class ApiOperator {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final AdminClient admin;

    ApiOperator(TestCluster cluster) throws IOException {
        admin = cluster.createAdminClient();
    }

    /** Returns the rewind point just before the activation. */
    String setFilter(String script) throws IOException, InterruptedException {
        JsonNode filter = admin.post(Resource.of("filters"), JSON.valueToTree(Map.of("source", script)));
        return "filter:" + filter.required("version").asText();
    }

    /** Runs an undo with the fields of {@code POST /undo/run}, and returns its status once it is committed. */
    JsonNode runUndo(Map<String, Object> fields) throws IOException, InterruptedException {
        admin.post(Resource.of("undo", "run"), JSON.valueToTree(fields));
        TestCluster.waitUntil(
                "the undo has ended", () -> !getUndo().required("running").asBoolean());
        JsonNode status = getUndo();
        assertThat(status.required("state").asText()).as("%s", status).isEqualTo("committed");
        return status;
    }

    /** Starts the open undo's commit, pauses it at once, and returns its status. */
    JsonNode startAndPauseCommit() throws IOException, InterruptedException {
        admin.post(Resource.of("undo", "commit"), JSON.createObjectNode());
        return admin.post(Resource.of("undo", "pause"), JSON.createObjectNode());
    }

    JsonNode listVerbs(String address) throws IOException, InterruptedException {
        return admin.getAllPages(Resource.of("mailboxes", address, "history"), "verbs")
                .required("verbs");
    }

    private JsonNode getUndo() throws IOException, InterruptedException {
        return admin.get(Resource.of("undo").with("wait_ms", 1000));
    }
}
