package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mailrewind.model.FeatureLevel;

class SpamScoreUpgradeTest extends UndoFixture {
    private static final String[] SCORE_FIELDS = {
        "X-Spam-Status: No, score=16.5 required=20", "X-Spam-Level: ****************"
    };

    /** A replay derives the decoding version of a recorded verdict from the feature level at its delivery. */
    @Test
    void deliveryUsesTheSpamScaleOfItsFeatureLevel() {
        featureLevel = FeatureLevel.RELEASE_0_3;
        activateFilter("require \"spamtest\"; if spamtest \"10\" { fileinto \"Junk\"; }");
        deliverEmail("during the upgrade", SCORE_FIELDS);
        featureLevel = FeatureLevel.LATEST;
        deliverEmail("after the upgrade", SCORE_FIELDS);

        assertThat(listMessages()).containsExactly("INBOX: after the upgrade", "Junk: during the upgrade");
    }
}
