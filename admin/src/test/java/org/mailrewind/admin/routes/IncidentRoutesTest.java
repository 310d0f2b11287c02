package org.mailrewind.admin.routes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.mailrewind.admin.incident.Cause;
import org.mailrewind.admin.incident.Change;
import org.mailrewind.admin.incident.Incident;
import org.mailrewind.client.proto.Point;
import org.mailrewind.model.ActivityKind;

final class IncidentRoutesTest {
    @Test
    void commandNamesBothEndsByTheirVersions() {
        Incident incident = new Incident(
                new Cause.Filter(3, 2_000, false),
                List.of(new Change.Share("", ActivityKind.DISCARDED, 2_000, 0, 9_000L, 0, 0.5, true, false)),
                new Cause.Filter(2, 1_000, false),
                new Cause.Filter(4, 9_000, false));

        JsonNode json = IncidentRoutes.describeIncident(incident, Map.of(), false);

        assertThat(json.path("command").asText())
                .isEqualTo("mailrewind undo run --to filter:2 --filter repaired.sieve --until filter:4");
        assertThat(json.path("until").asText()).isEqualTo("filter:4");
    }

    @Test
    void faultyRepairIsRewoundToThePointOfItsUndo() {
        Cause.Filter repair = new Cause.Filter(3, 2_000, true);
        Incident incident = new Incident(
                repair,
                List.of(new Change.Share("", ActivityKind.DISCARDED, 2_000, 0, null, 0, 0.5, true, false)),
                repair,
                null);

        JsonNode json = IncidentRoutes.describeIncident(
                incident, Map.of(3L, Point.newBuilder().setFilterVersion(1).build()), false);

        assertThat(json.path("to").asText()).isEqualTo("filter:1");
    }
}
