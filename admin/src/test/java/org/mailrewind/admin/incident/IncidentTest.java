package org.mailrewind.admin.incident;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.admin.incident.SimulatedTraffic.NOW_MS;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.admin.incident.SimulatedTraffic.Fault;
import org.mailrewind.model.ActivityKind;

final class IncidentTest {
    private static final int SEED_COUNT = Integer.getInteger("incident.seeds", 10);

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 5, 50, 500, 5000})
    void ordinaryTrafficHasNoIncident(double emailsPerMinute) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            List<Cause.Filter> harmlessFilter =
                    List.of(new Cause.Filter(2, subtractMinutes(20 + 97 * (seed % 14)), null, false));
            assertThat(new SimulatedTraffic(seed, emailsPerMinute, Fault.NONE).findIncidents(harmlessFilter))
                    .as("seed %d", seed)
                    .isEmpty();
        }
    }

    @Test
    void usersRevealASwapThatKeepsTheInboxShare() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Fault swap = new Fault(subtractMinutes(5), Long.MAX_VALUE, 0.1, 0.3, 0);

            List<Incident> incidents = new SimulatedTraffic(seed, 500, swap).findIncidents(List.of());

            assertThat(incidents).as("seed %d", seed).hasSize(1);
            assertThat(listKinds(incidents.getFirst()))
                    .contains(ActivityKind.MOVED_OUT_OF_JUNK)
                    .doesNotContain(ActivityKind.JUNK);
            assertThat(incidents.getFirst().getRewindTimeMs()).isLessThanOrEqualTo(swap.startMs());
        }
    }

    @Test
    void changedWeightIsTheCauseOfTheMoves() {
        Fault swap = new Fault(subtractMinutes(7), Long.MAX_VALUE, 0.1, 0.3, 7);

        List<Incident> incidents = new SimulatedTraffic(1, 500, swap)
                .findIncidents(List.of(new Cause.Filter(2, subtractMinutes(4), null, false)));

        assertThat(incidents).hasSize(1);
        Change.Weight change = ((Cause.Symbol) incidents.getFirst().cause()).change();
        assertThat(List.of(change.symbol(), change.before(), change.after())).isEqualTo(List.of("INVOICE", 0.7, 7.0));
        assertThat(incidents.getFirst().getRewindTimeMs()).isBetween(subtractMinutes(8), swap.startMs());
        assertThat(listKinds(incidents.getFirst())).contains(ActivityKind.MOVED_OUT_OF_JUNK);
    }

    @Test
    void endedFaultIsOneIncidentOfItsFilter() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Fault fault = new Fault(subtractMinutes(400), subtractMinutes(40), 0.5, 0.02, 0);
            Cause.Filter faulty = new Cause.Filter(2, fault.startMs(), fault.endMs(), false);

            List<Incident> incidents = new SimulatedTraffic(seed, 50, fault)
                    .findIncidents(List.of(faulty, new Cause.Filter(3, fault.endMs(), null, false)));

            assertThat(incidents)
                    .as("seed %d", seed)
                    .extracting(Incident::cause)
                    .containsExactly(faulty);
            assertThat(listKinds(incidents.getFirst())).contains(ActivityKind.JUNK);
            assertThat(incidents.getFirst().findEndMs()).isBetween(subtractMinutes(70), subtractMinutes(20));
        }
    }

    @Test
    void fallingJunkShareIsFoundWithoutAKnownCause() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Fault fault = new Fault(subtractMinutes(10), Long.MAX_VALUE, 0.005, 0.95, 0);

            List<Incident> incidents = new SimulatedTraffic(seed, 500, fault).findIncidents(List.of());

            assertThat(incidents).as("seed %d", seed).hasSize(1);
            assertThat(listKinds(incidents.getFirst())).contains(ActivityKind.JUNK);
            assertThat(incidents.getFirst().getRewindTimeMs()).isBetween(subtractMinutes(30), fault.startMs());
        }
    }

    private static List<ActivityKind> listKinds(Incident incident) {
        return incident.changes().stream()
                .filter(Change.Share.class::isInstance)
                .map(change -> ((Change.Share) change).kind())
                .toList();
    }

    private static long subtractMinutes(int minuteCount) {
        return NOW_MS - Duration.ofMinutes(minuteCount).toMillis();
    }
}
