package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.UidSet;
import org.mailrewind.shard.machine.Requests;

/** A cutover scans the rows that an earlier one has placed together. */
class MessageReadAheadTest extends UndoFixture {
    @Test
    void revertFindsAdjacentAndDisplacedMessages() {
        activateFilter("fileinto \"Junk\";");
        List.of("a", "b", "c", "d", "e", "f").forEach(subject -> deliverEmail(subject));
        runUndo(createFilterRepair("keep;"));
        call(Requests.move(Requests.select(getFolderId("INBOX"), UidSet.ofRange(3, 3)), "Archive"));
        activateFilter("keep;");

        runUndo(createFilterRepair("fileinto \"Trash\";"));

        assertThat(listMessages())
                .containsExactly("Archive: c", "Trash: a", "Trash: b", "Trash: d", "Trash: e", "Trash: f");
        checkEmailUsage();
    }
}
