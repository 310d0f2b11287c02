package org.mailrewind.admin.routes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.UndoMailboxView;

class UndoJsonTest {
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
