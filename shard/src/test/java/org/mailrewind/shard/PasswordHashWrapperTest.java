package org.mailrewind.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.UpdateAccount;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.maintenance.PasswordHashWrapper;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.worker.UndoOptions;

class PasswordHashWrapperTest {
    private static final String ADDRESS = "ann@example.com";

    private final UndoService service = new UndoService(UndoOptions.defaults(), new SimpleMeterRegistry());
    private volatile FeatureLevel level = FeatureLevel.RELEASE_0_2;
    private EmbeddedShard shard;

    @BeforeEach
    void startShard(@TempDir Path directory) throws IOException {
        shard = new EmbeddedShard(ShardOptions.defaults(directory).withClusterFeatureLevel(() -> level), service);
        shard.createMailbox(ADDRESS, "weak1", 0);
    }

    @AfterEach
    void stopShard() {
        shard.close();
        service.close();
    }

    @Test
    void weakHashesAreWrappedFromFeatureLevel3EvenInDeletedMailboxes() {
        shard.createMailbox("bob@example.com", "weak2", 0);
        shard.createMailbox("carol@example.com", "strong", 0);
        sendRequest(ControlRequest.newBuilder()
                .setDeleteMailbox(
                        DeleteMailboxRequest.newBuilder().setAddress(ADDRESS).setOperationId(1)));
        PasswordHashWrapper wrapper = shard.createHashWrapper(hash -> hash.replace("weak", "wrapped"));

        wrapper.wrapDueShards();
        assertThat(listHashes()).containsExactlyInAnyOrder("weak1", "weak2", "strong");

        wrapper.wrapDueShards();
        assertThat(listHashes()).containsExactlyInAnyOrder("wrapped1", "wrapped2", "strong");
    }

    @Test
    void passwordThatChangesDuringTheHashingStays() {
        level = FeatureLevel.RELEASE_0_3;
        shard.createHashWrapper(_ -> {
                    sendRequest(ControlRequest.newBuilder()
                            .setUpdateAccount(UpdateAccount.newBuilder()
                                    .setAddress(ADDRESS)
                                    .setPasswordHash("new")));
                    return "wrapped1";
                })
                .wrapDueShards();

        assertThat(listHashes()).containsExactly("new");
    }

    @Test
    void hashThatIsStoredAfterTheFirstPassIsWrappedByTheNext() {
        level = FeatureLevel.RELEASE_0_3;
        PasswordHashWrapper wrapper = shard.createHashWrapper(hash -> hash.replace("weak", "wrapped"));
        wrapper.wrapDueShards();
        shard.createMailbox("bob@example.com", "weak2", 0);
        wrapper.wrapDueShards();
        assertThat(listHashes()).contains("weak2");

        wrapper.resetCompletedShards();
        wrapper.wrapDueShards();

        assertThat(listHashes()).containsExactlyInAnyOrder("wrapped1", "wrapped2");
    }

    /** Raises the feature level to 3, which a wrapper needs to read the hashes. */
    private List<String> listHashes() {
        level = FeatureLevel.RELEASE_0_3;
        List<String> hashes = new ArrayList<>();
        shard.createHashWrapper(hash -> {
                    hashes.add(hash);
                    return hash;
                })
                .wrapDueShards();
        return hashes;
    }

    private void sendRequest(ControlRequest.Builder request) {
        shard.call(request.build(), Duration.ofMinutes(1)).join();
    }
}
