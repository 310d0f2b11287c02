package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.TestFilter;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.FeatureLevel;

/** One email arrives in two transactions: first for an alias, and then for the mailbox's own address. */
class RepeatReplayTest extends UndoFixture {
    private static final String DISCARD_ALIAS = "if header :is \"Envelope-to\" \"alias\" { discard; }";

    @ParameterizedTest
    @EnumSource(names = {"RELEASE_0_2", "RELEASE_0_3"})
    void unchangedRuleKeepsTheRepeat(FeatureLevel deliveryLevel) {
        featureLevel = deliveryLevel;
        activateFilter(DISCARD_ALIAS);
        deliverTwice("own");
        featureLevel = FeatureLevel.LATEST;

        assertThat(runUndo(createFilterRepair(DISCARD_ALIAS)).getChanges()).isZero();
        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void newRuleSeesTheFieldsOfARepeatThatHadNoEffect() {
        deliverTwice("own");

        runUndo(createFilterRepair(
                DISCARD_ALIAS + " elsif header :is \"Envelope-to\" \"own\" { fileinto \"Archive\"; }"));

        assertThat(listMessages()).containsExactly("Archive: invoice");
    }

    @Test
    void repeatWithAnOversizedFieldIsNotDiscardedForTheFirstFields() {
        deliverTwice("x".repeat(20_000));

        runUndo(createFilterRepair(DISCARD_ALIAS));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void repeatOfAnEarlierReleaseIsDiscardedForAFieldThatItShares() {
        featureLevel = FeatureLevel.RELEASE_0_2;
        deliverTwice("own");
        featureLevel = FeatureLevel.LATEST;

        runUndo(createFilterRepair("if header :is \"Subject\" \"invoice\" { discard; }"));

        assertThat(listMessages()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"'header :is \"Subject\" \"${subject}\"', 0", "'header :is \"${name}-to\" \"alias\"', 1"})
    void variableKeepsARepeatOfAnEarlierReleaseOnlyIfItNamesAField(String test, int expectedCount) {
        featureLevel = FeatureLevel.RELEASE_0_2;
        deliverTwice("own");
        featureLevel = FeatureLevel.LATEST;

        runUndo(createFilterRepair("require \"variables\"; set \"subject\" \"invoice\"; set \"name\" \"Envelope\"; if "
                + test + " { discard; }"));

        assertThat(listMessages()).hasSize(expectedCount);
    }

    @Test
    void replayUsesThePresentRulesAtAnEarlierFeatureLevel() {
        featureLevel = FeatureLevel.RELEASE_0_2;
        activateFilter(DISCARD_ALIAS);
        deliverTwice("own");
        assertThat(replayUndo(createFilterRepair(DISCARD_ALIAS)).getChanges()).isZero();
        featureLevel = FeatureLevel.LATEST;

        directive.setReplaySequence(directive.getSequence() + 1);
        runStep(UndoStep.UNDO_STEP_REPLAY);
        runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void filterTestSeesTheFieldsOfTheRepeat() {
        activateFilter(DISCARD_ALIAS);
        deliverTwice("own");

        assertThat(call(ControlRequest.newBuilder()
                                .setTestFilter(TestFilter.newBuilder().setSource(DISCARD_ALIAS)))
                        .getVerdictChangesList())
                .hasSize(2)
                .allMatch(change -> change.getOldFolder().equals(change.getNewFolder()));
    }

    private void deliverTwice(String secondRecipient) {
        deliverEmail("invoice", "Envelope-to: alias");
        deliverEmail("invoice", "Envelope-to: " + secondRecipient);
    }
}
