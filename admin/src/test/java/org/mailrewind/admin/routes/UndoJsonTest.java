package org.mailrewind.admin.routes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.admin.http.AdminToken;
import org.mailrewind.client.proto.UndoMailboxView;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoState;

class UndoJsonTest {
    /** The step has run for 100 s, and replayed 1,000 verbs. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # The commit's own cutovers have doubled the verb total.
            2000, 990,   0,   1.0
            # The longest histories came first.
            1250,  10,   0,  25.0
            # Most mailboxes needed no work.
            9000, 950, 900, 100.0
            """)
    void estimateFollowsTheRemainingWork(long verbsTotal, long doneCount, long dormantCount, double expectedSeconds) {
        Undo.Builder undo =
                Undo.newBuilder().setState(UndoState.UNDO_STATE_COMMITTING).setStepPending(true);
        undo.getSummaryBuilder()
                .setElapsedMs(100_000)
                .setVerbsTotal(verbsTotal)
                .setMailboxesTotal(1000)
                .setMailboxesDone(doneCount)
                .setMailboxesDormant(dormantCount)
                .getTotalsBuilder()
                .setVerbsReplayed(1000);

        JsonNode status = describeStatus(undo, AdminToken.Role.ADMIN);

        assertThat(status.required("seconds_left").asDouble()).isEqualTo(expectedSeconds);
    }

    @Test
    void readOnlyTokenDoesNotSeeAUsersScript() {
        Undo.Builder undo = Undo.newBuilder();
        undo.getRepairBuilder().setUserFilterSource("# private");

        assertThat(describeStatus(undo, AdminToken.Role.ADMIN).toString()).contains("private");
        assertThat(describeStatus(undo, AdminToken.Role.READ).toString()).doesNotContain("private");
    }

    private static JsonNode describeStatus(Undo.Builder undo, AdminToken.Role role) {
        return new UndoJson(Topology.getDefaultInstance(), 0, new AdminToken("name", "secret", role))
                .describeStatus(undo.build());
    }

    @Test
    void mailboxReportMayExceedTheLimitsOfARequestBody() throws IOException {
        String changes = String.join(",\r\n", Collections.nCopies(100_000, "{\"subject\": \"Grüße ]\"}"));
        UndoMailboxView view = UndoMailboxView.newBuilder()
                .setChangesJson("{\"undo_id\": \"u1\",\r\n\"changes\": [" + changes + "], \"folders\": []}")
                .build();

        String text = UndoJson.describeMailbox(view).toString();

        JsonNode report = new ObjectMapper().readTree(text);
        assertThat(text.lines()).hasSize(1);
        assertThat(report.required("undo_id").asText()).isEqualTo("u1");
        assertThat(report.findValuesAsText("subject")).hasSize(100_000).containsOnly("Grüße ]");
        assertThat(report.required("folders")).isEmpty();
    }
}
