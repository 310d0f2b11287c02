package org.mailrewind.shard.machine;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new shard. */
abstract class ShardFixture {
    TestShard shard;

    @BeforeEach
    void openShard(@TempDir Path directory) throws IOException {
        shard = new TestShard(directory);
    }

    @AfterEach
    void closeShard() {
        shard.close();
    }
}
