package org.mailrewind.admin.incident;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.admin.incident.SimulatedTraffic.NOW_MS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
                    List.of(new Cause.Filter(2, subtractMinutes(20 + 97 * (seed % 14)), false));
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
                .findIncidents(List.of(new Cause.Filter(2, subtractMinutes(4), false)));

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
            Cause.Filter faulty = new Cause.Filter(2, fault.startMs(), false);

            List<Incident> incidents = new SimulatedTraffic(seed, 50, fault)
                    .findIncidents(List.of(faulty, new Cause.Filter(3, fault.endMs(), false)));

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

    @Test
    void busyDomainShowsItsTrueSharesAlsoInRowsOfLevel4() {
        Fault fault = new Fault(subtractMinutes(2), Long.MAX_VALUE, 0.7, 0.02, 0);

        List<Incident> incidents = new SimulatedTraffic(1, 5000, fault)
                .withOddHashes()
                .findIncidents(List.of(new Cause.Filter(2, fault.startMs(), false)));

        assertThat(incidents.getFirst().changes())
                .filteredOn(change -> ((Change.Share) change).kind() == ActivityKind.JUNK)
                .singleElement()
                .satisfies(
                        change -> assertThat(change.after() - change.before()).isBetween(0.4, 0.6));
    }

    @Test
    void faultyRepairIsAnIncident() {
        Fault fault = new Fault(subtractMinutes(10), Long.MAX_VALUE, 0.7, 0.02, 0);
        Cause.Filter repair = new Cause.Filter(2, fault.startMs(), true);

        assertThat(new SimulatedTraffic(1, 500, fault).findIncidents(List.of(repair)))
                .extracting(Incident::cause)
                .containsExactly(repair);
    }

    @Test
    void laterVersionDoesNotEndAFaultThatContinues() {
        Fault fault = new Fault(subtractMinutes(30), Long.MAX_VALUE, 0.7, 0.02, 0);

        List<Incident> incidents = new SimulatedTraffic(1, 500, fault)
                .findIncidents(List.of(
                        new Cause.Filter(2, fault.startMs(), false), new Cause.Filter(3, subtractMinutes(10), false)));

        assertThat(incidents).singleElement().extracting(Incident::findEndMs).isNull();
    }

    @Test
    void shortFaultEndsWithTheVersionThatCorrectsIt() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Fault fault = new Fault(subtractMinutes(20), subtractMinutes(14), 0.7, 0.02, 0);
            Cause.Filter correction = new Cause.Filter(4, fault.endMs(), true);

            List<Incident> incidents = new SimulatedTraffic(seed, 500, fault)
                    .findIncidents(List.of(
                            new Cause.Filter(2, fault.startMs(), false),
                            new Cause.Filter(3, subtractMinutes(18), false),
                            correction,
                            new Cause.Filter(5, subtractMinutes(5), false)));

            assertThat(incidents)
                    .as("seed %d", seed)
                    .extracting(Incident::correctingFilter)
                    .containsExactly(correction);
        }
    }

    @ParameterizedTest
    @CsvSource({"50,44,30,12", "50,30,20,14", "300,280,250,100", "40,34,20,-1"})
    void repeatedFaultLeavesNoMisfiledMailOutsideTheRepairs(
            int firstStart, int firstEnd, int secondStart, int secondEnd) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Fault first = new Fault(subtractMinutes(firstStart), subtractMinutes(firstEnd), 0.7, 0.02, 0);
            Fault second = new Fault(subtractMinutes(secondStart), subtractMinutes(secondEnd), 0.7, 0.02, 0);

            List<Incident> incidents = new SimulatedTraffic(seed, 500, first, second)
                    .findIncidents(List.of(
                            new Cause.Filter(2, first.startMs(), false),
                            new Cause.Filter(3, first.endMs(), false),
                            new Cause.Filter(4, second.startMs(), false),
                            new Cause.Filter(5, second.endMs(), false)));

            for (Fault fault : List.of(first, second)) {
                assertThat(incidents).as("seed %d, %s", seed, fault).anyMatch(incident -> coversFault(incident, fault));
            }
            assertThat(incidents).as("seed %d", seed).hasSizeLessThanOrEqualTo(2);
        }
    }

    @ParameterizedTest
    @CsvSource({"25,10,true", "25,10,false", "299,286,true"})
    void filterAgainstAFaultIsNotItsCause(int startMinutes, int filterMinutes, boolean endsFault) {
        Cause.Filter stopgap = new Cause.Filter(2, subtractMinutes(filterMinutes), false);
        Fault fault =
                new Fault(subtractMinutes(startMinutes), endsFault ? stopgap.timeMs() : Long.MAX_VALUE, 0.7, 0.02, 0);

        assertThat(new SimulatedTraffic(1, 500, fault).findIncidents(List.of(stopgap)))
                .isNotEmpty()
                .allMatch(incident -> incident.getRewindTimeMs() <= fault.startMs());
    }

    @ParameterizedTest
    @CsvSource({"130,115,80,0.3,1", "60,28,20,1,0.3", "130,95,80,1,0.3", "30,19,15,1,0.4"})
    void repairIncludesAnAdjacentWeakerVersion(
            int startMinutes, int editMinutes, int endMinutes, double firstShare, double secondShare) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Fault first = new Fault(subtractMinutes(startMinutes), subtractMinutes(editMinutes), firstShare, 0.02, 0);
            Fault second = new Fault(first.endMs(), subtractMinutes(endMinutes), secondShare, 0.02, 0);

            List<Incident> incidents = new SimulatedTraffic(seed, 500, first, second)
                    .findIncidents(List.of(
                            new Cause.Filter(2, first.startMs(), false),
                            new Cause.Filter(3, second.startMs(), false),
                            new Cause.Filter(4, second.endMs(), false)));

            for (Fault fault : List.of(first, second)) {
                assertThat(incidents).as("seed %d, %s", seed, fault).anyMatch(incident -> coversFault(incident, fault));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repairIncludesWeakerVersionsThatAreShorterThanABucket(boolean isWeakerFirst) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            int weakMinutes = isWeakerFirst ? 450 : 360;
            Fault strong = new Fault(subtractMinutes(400), subtractMinutes(360), 1, 0.02, 0);
            Fault weak = new Fault(subtractMinutes(weakMinutes), subtractMinutes(weakMinutes - 50), 0.5, 0.02, 0);
            List<Cause.Filter> filters = new ArrayList<>();
            IntStream.concat(IntStream.of(400, 360), IntStream.rangeClosed(0, 5).map(index -> weakMinutes - 10 * index))
                    .mapToLong(minutes -> subtractMinutes(minutes))
                    .distinct()
                    .sorted()
                    .forEachOrdered(timeMs -> filters.add(new Cause.Filter(filters.size() + 2, timeMs, false)));

            List<Incident> incidents = new SimulatedTraffic(seed, 500, strong, weak).findIncidents(filters);

            for (Fault fault : List.of(strong, weak)) {
                assertThat(incidents).as("seed %d, %s", seed, fault).anyMatch(incident -> coversFault(incident, fault));
            }
            assertThat(incidents)
                    .as("seed %d", seed)
                    .filteredOn(incident -> incident.cause() instanceof Cause.Filter)
                    .allMatch(incident -> incident.correctingFilter() != null);
        }
    }

    private static boolean coversFault(Incident incident, Fault fault) {
        return incident.getRewindTimeMs() <= fault.startMs()
                && (incident.correctingFilter() == null
                        || incident.correctingFilter().timeMs() >= fault.endMs());
    }

    @Test
    void repairBeginsAtTheFirstOfSeveralFaultyVersions() {
        Fault fault = new Fault(subtractMinutes(302), Long.MAX_VALUE, 0.7, 0.02, 0);

        List<Incident> incidents = new SimulatedTraffic(1, 500, fault)
                .findIncidents(List.of(
                        new Cause.Filter(2, fault.startMs(), false), new Cause.Filter(3, subtractMinutes(300), false)));

        assertThat(incidents)
                .singleElement()
                .extracting(Incident::getRewindTimeMs)
                .isEqualTo(fault.startMs());
    }

    @ParameterizedTest
    @CsvSource({"7,14,0,0", "14,7,7,2", "7,14,7,1"})
    void weightIncidentEndsOnlyAtItsEarlierWeight(double first, double second, double third, int expectedOpenCount) {
        List<Incident> incidents = new SimulatedTraffic(
                        1,
                        500,
                        new Fault(subtractMinutes(30), subtractMinutes(20), 0.005, 0.02, first),
                        new Fault(subtractMinutes(20), subtractMinutes(10), 0.005, 0.02, second),
                        new Fault(subtractMinutes(10), Long.MAX_VALUE, 0.005, 0.02, third))
                .findIncidents(List.of());

        assertThat(incidents)
                .hasSize(2)
                .filteredOn(incident -> incident.findEndMs() == null)
                .hasSize(expectedOpenCount);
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
