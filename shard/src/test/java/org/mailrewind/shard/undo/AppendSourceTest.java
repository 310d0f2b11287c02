package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.AppendEmail;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.machine.Requests;

/** A filter misfiles an email into Junk. A client appends one with the same Message-ID, and Junk is emptied. */
class AppendSourceTest extends UndoFixture {
    private static final String MESSAGE_ID = "Message-ID: <1@example.org>";
    private static final String RECEIVED = "Received: from list by mx; today";

    @ParameterizedTest
    @EnumSource(names = {"RELEASE_0_2", "RELEASE_0_3"})
    void messageThatWasNeverFetchedIsNoSource(FeatureLevel level) {
        featureLevel = level;

        runCase(ShownLevel.SHOWN_LEVEL_METADATA, RECEIVED, MESSAGE_ID);

        assertThat(listMessages()).containsExactly("INBOX: delivered", "Sent: appended");
    }

    @Test
    void sendersOwnEditionHasNoSource() {
        runCase(ShownLevel.SHOWN_LEVEL_BODY, MESSAGE_ID);

        assertThat(listMessages()).containsExactly("INBOX: delivered", "Sent: appended");
    }

    @Test
    void copyMayHaveFurtherFieldsAndOtherFolding() {
        runCase(ShownLevel.SHOWN_LEVEL_BODY, "X-TUID: 1", RECEIVED.replace(" by", "\r\n\tby"), MESSAGE_ID);

        assertThat(listMessages()).containsExactly("Sent: appended");
    }

    private void runCase(ShownLevel shown, String... appendedFields) {
        activateFilter("fileinto \"Junk\";");
        deliverEmail("delivered", RECEIVED, MESSAGE_ID);
        long junk = getFolderId("Junk");
        call(Requests.fetch(junk, UidSet.ALL, shown));
        call(Requests.start()
                .setAppend(AppendEmail.newBuilder()
                        .setFolder("Sent")
                        .setContent(createContent("appended", appendedFields))));
        call(Requests.addFlags(Requests.select(junk, UidSet.ALL), "\\Deleted"));
        call(Requests.expunge(Requests.select(junk, UidSet.ALL)));
        featureLevel = FeatureLevel.LATEST;
        runUndo(createFilterRepair("keep;"));
    }
}
