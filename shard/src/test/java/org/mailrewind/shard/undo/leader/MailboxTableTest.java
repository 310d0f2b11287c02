package org.mailrewind.shard.undo.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.undo.leader.WorkQueue.Local.CACHED;
import static org.mailrewind.shard.undo.leader.WorkQueue.Local.COMMON;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.MailboxId;

class MailboxTableTest {
    private final List<MailboxId> ids =
            LongStream.rangeClosed(1, 6).mapToObj(MailboxId::new).toList();
    private final MailboxTable table = new MailboxTable(ids, _ -> COMMON);

    @Test
    void bothEndsOfAQueueAreAssignedInKeyOrder() {
        assertThat(table.assignFirst(COMMON, 2)).isEqualTo(ids.subList(0, 2));
        assertThat(table.assignLast(COMMON, 2)).isEqualTo(ids.subList(4, 6));
        table.setStatus(ids.get(1), new MailboxStatus.Queued(COMMON));

        assertThat(table.assignLast(COMMON, 10)).isEqualTo(ids.subList(1, 4));
        assertThat(table.assignLast(COMMON, 10)).isEmpty();
    }

    @Test
    void preferredMailboxesAreAssignedFirst() {
        table.preferMailboxes(id -> id.value() % 2 == 0);
        table.moveQueued(COMMON, CACHED);

        assertThat(table.assignFirst(CACHED, 2)).containsExactly(ids.get(1), ids.get(3));
        assertThat(table.assignFirst(CACHED, 2)).containsExactly(ids.get(5));
        assertThat(table.assignFirst(CACHED, 10)).containsExactly(ids.get(0), ids.get(2), ids.get(4));
    }

    @Test
    void mailboxesWithoutAKeptReplayStayInKeyOrder() {
        table.preferMailboxes(id -> id.value() % 2 == 0);

        assertThat(table.assignFirst(COMMON, 10)).isEqualTo(ids);
    }

    @Test
    void finishedMailboxCannotBeQueuedAgain() {
        MailboxId id = table.assignFirst(COMMON, 1).getFirst();
        table.setStatus(id, new MailboxStatus.Finished());

        assertThatThrownBy(() -> table.setStatus(id, new MailboxStatus.Queued(COMMON)))
                .isInstanceOf(IllegalStateException.class);
    }
}
