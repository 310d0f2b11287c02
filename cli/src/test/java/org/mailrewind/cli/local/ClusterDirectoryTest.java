package org.mailrewind.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.server.config.ClusterSettings.StorageNodeEntry;

final class ClusterDirectoryTest {
    @Test
    void frontendsKeepASeedAfterTheFirstStorageNodeIsRemoved(@TempDir Path path) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(path);
        ClusterOptions options = new ClusterOptions();
        options.storageNodeCount = 1;
        directory.configureCluster(options);
        directory.addStorageNode(null);

        directory.removeNode("storage1");

        assertThat(directory.readNodes().getLast().cluster().storageNodes())
                .extracting(StorageNodeEntry::name)
                .containsExactly("storage2");
    }

    @Test
    void storageNodeKeepsItsSeedsUntilItIsTheLastOne(@TempDir Path path) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(path);
        directory.configureCluster(new ClusterOptions());

        directory.removeNode("storage1");
        assertThat(directory.readNodes().getFirst().cluster().storageNodes())
                .extracting(StorageNodeEntry::name)
                .containsExactly("storage1", "storage2", "storage3");

        directory.removeNode("storage3");
        assertThat(directory.readNodes().getFirst().cluster().storageNodes())
                .extracting(StorageNodeEntry::name)
                .containsExactly("storage2");
    }
}
