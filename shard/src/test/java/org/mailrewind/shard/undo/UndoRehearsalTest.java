package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.undo.warmup.UndoRehearsal;
import org.mailrewind.store.StoredMailbox;

class UndoRehearsalTest extends UndoFixture {
    @Test
    void buildsCutoversAndWritesNothing() {
        activateFilter("keep;");
        activateFilter("fileinto \"Junk\";");
        deliverEmail("first");
        deliverEmail("second");
        long version = readMailbox(Requests.ADDRESS, StoredMailbox::getVersion);

        long changeCount = new UndoRehearsal(List::of, () -> true).runSlices(List.of(engine.context), Duration.ZERO);

        assertThat(changeCount).isPositive();
        assertThat(readMailbox(Requests.ADDRESS, StoredMailbox::getVersion)).isEqualTo(version);
        assertThat(listMessages()).containsExactly("Junk: first", "Junk: second");
        assertThat(runUndo(createFilterRepair("keep;")).getChanges()).isEqualTo(2);
    }
}
