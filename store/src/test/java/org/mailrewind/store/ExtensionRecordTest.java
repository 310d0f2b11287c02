package org.mailrewind.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.StorageEngine;
import org.mailrewind.store.kv.Decoder;

class ExtensionRecordTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");
    private static final FolderRecord FIRST =
            FolderRecord.newBuilder().setName("first").build();
    private static final FolderRecord SECOND =
            FolderRecord.newBuilder().setName("second").build();

    @AutoClose
    private final StorageEngine engine = new StorageEngine(32 << 20, 2);

    private Database database;
    private ShardWriter shard;
    private int parseCount;

    @BeforeEach
    void openShard(@TempDir Path directory) throws IOException {
        database = new Database(engine, directory);
        shard = new ShardWriter(database.openWriteBuffer(), (_, _) -> {});
    }

    @AfterEach
    void closeDatabase() {
        shard.close();
        database.close();
    }

    @Test
    void cachedRecordFollowsEachWrite() {
        assertThat(findRecord()).isNull();
        shard.putExtensionRow(KEY, FIRST.toByteString());
        assertThat(findRecord()).isEqualTo(FIRST);
        shard.commit(1);
        assertThat(findRecord()).isEqualTo(FIRST);
        shard.putExtensionRecord(KEY, SECOND);
        assertThat(findRecord()).isEqualTo(SECOND);
        assertThat(shard.findExtensionRow(KEY)).isEqualTo(SECOND.toByteString());
        shard.deleteExtensionRow(KEY);
        assertThat(findRecord()).isNull();
        assertThat(parseCount).isOne();
    }

    @Test
    void rollbackRestoresTheEarlierRecord() {
        shard.putExtensionRecord(KEY, FIRST);
        shard.setSavepoint();
        shard.putExtensionRecord(KEY, SECOND);

        shard.rollBack();

        assertThat(findRecord()).isEqualTo(FIRST);
    }

    private @Nullable FolderRecord findRecord() {
        return shard.findExtensionRecord(KEY, row -> {
            parseCount++;
            return new Decoder(row.toByteArray()).readMessage(FolderRecord.parser());
        });
    }
}
