package org.mailrewind.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.StorageEngine;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;

class ReplyTableTest {
    private static final long CLIENT_ID = -7;
    private static final byte[] REPLY = {1, 2, 3};

    @AutoClose
    private final StorageEngine engine = new StorageEngine(32 << 20, 2);

    private Database database;
    private ShardWriter shard;
    private ReplyTable replies;

    @BeforeEach
    void openTable(@TempDir Path directory) throws IOException {
        database = new Database(engine, directory);
        shard = new ShardWriter(database.openWriteBuffer(), (_, _) -> {});
        replies = new ReplyTable(shard);
    }

    @AfterEach
    void closeDatabase() {
        shard.close();
        database.close();
    }

    @Test
    void adminReplyHasNoCopyInTheHeap() {
        replies.putAdminReply(CLIENT_ID, 1, REPLY, 100);
        ReplyTable reopened = new ReplyTable(shard);
        assertThat(reopened.findReply(CLIENT_ID, 1)).isEqualTo(REPLY);

        shard.rows.delete(Family.META, ReplyTable.getReplyKey(CLIENT_ID, 1));

        assertThat(replies.findReply(CLIENT_ID, 1)).isNull();
        assertThat(reopened.findReply(CLIENT_ID, 1)).isNull();
    }

    @Test
    void adminRepliesExpireInBoundedStepsAndLeaveNoRows() {
        int replyCount = ReplyTable.MAX_EXPIRED_REPLY_COUNT + 20;
        LongStream.rangeClosed(1, replyCount).forEach(timeMs -> replies.putAdminReply(-timeMs, 1, REPLY, timeMs));

        replies.expireClients(11);
        assertThat(replies.findReply(-10, 1)).isNull();
        assertThat(replies.findReply(-11, 1)).isEqualTo(REPLY);

        replies.expireClients(Long.MAX_VALUE);
        assertThat(LongStream.range(-replyCount, 0).filter(clientId -> replies.findReply(clientId, 1) != null))
                .hasSize(10);

        replies.expireClients(Long.MAX_VALUE);
        try (Cursor cursor = shard.rows.scan(Family.META, new byte[] {0}, new byte[] {-1})) {
            assertThat(cursor.next()).isFalse();
        }
    }

    @Test
    void reopenedTableDropsTheRepliesThatAFrontendHasCompleted() {
        replies.putReply(CLIENT_ID, 1, REPLY, 1, 100);
        replies.putReply(CLIENT_ID, 2, REPLY, 1, 100);

        ReplyTable reopened = new ReplyTable(shard);
        reopened.putReply(CLIENT_ID, 3, REPLY, 2, 100);

        assertThat(reopened.isCompleted(CLIENT_ID, 1)).isTrue();
        assertThat(shard.rows.get(Family.META, ReplyTable.getReplyKey(CLIENT_ID, 1)))
                .isNull();
        assertThat(reopened.findReply(CLIENT_ID, 2)).isEqualTo(REPLY);
    }
}
