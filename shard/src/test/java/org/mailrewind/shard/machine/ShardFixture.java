package org.mailrewind.shard.machine;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.model.FeatureLevel;

/** Gives each test a new shard. */
abstract class ShardFixture {
    TestShard shard;

    @TempDir
    private Path replacementDirectory;

    @BeforeEach
    void openShard(@TempDir Path directory) throws IOException {
        shard = new TestShard(directory);
    }

    /** Replaces the shard with one that has never had a feature level above {@code level}. */
    void startShardAt(FeatureLevel level) throws IOException {
        shard.close();
        shard = new TestShard(replacementDirectory, 32 << 20);
        shard.featureLevel = level;
        shard.createMailbox(Requests.ADDRESS);
    }

    @AfterEach
    void closeShard() {
        shard.close();
    }
}
