package org.mailrewind.admin.routes;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.admin.http.Request;
import org.mailrewind.backup.restore.ShardCopy;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.model.FeatureLevel;

/** Presents a {@link ShardCopy} as a cluster with one shard. Its creation is audited, so its reads are not. */
final class CopyBackend extends Backend {
    private final ShardCopy copy;

    CopyBackend(Backend node, ShardCopy copy) {
        super(node);
        this.copy = copy;
    }

    @Override
    int getShardCount() {
        return 1;
    }

    @Override
    FeatureLevel getFeatureLevel() {
        return FeatureLevel.LATEST;
    }

    @Override
    long submit(Request request, Command.Builder command) {
        if (!command.hasRecordAction()) {
            throw new IllegalArgumentException("a copy of the backup is read-only");
        }
        return 0;
    }

    @Override
    MailboxResponse callMailbox(String address, MailboxRequest.Builder request) {
        return CompletableFuture.supplyAsync(
                        () -> copy.read(replica ->
                                replica.answer(request.setAddress(address).build())),
                        Runnable::run)
                .join();
    }

    @Override
    CompletableFuture<ControlResponse> startCall(int shard, ControlRequest.Builder request, Duration timeout) {
        return CompletableFuture.supplyAsync(
                () -> copy.read(replica -> replica.answer(request.build())), Runnable::run);
    }
}
