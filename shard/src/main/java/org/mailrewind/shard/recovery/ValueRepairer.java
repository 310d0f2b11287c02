package org.mailrewind.shard.recovery;

import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcMethod;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.shard.proto.SegmentValueReference;
import org.mailrewind.shard.replica.NodeResources;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.store.kv.ValuePointer;

/** Replaces one damaged value of a segment file by a peer's copy, which is at the same offset of the same file. */
public record ValueRepairer(ShardAccess replica, NodeResources resources) {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final RpcMethod<SegmentValueReference, BytesValue> READ_VALUE =
            RpcMethod.of("shard.ReadSegmentValue", SegmentValueReference.parser(), BytesValue.parser());

    /** Serves the intact values of a live view of the node's {@code replicas}. */
    public static void registerMethod(
            RpcServer server, Map<Integer, ? extends ShardAccess> replicas, NodeResources resources) {
        server.register(
                READ_VALUE,
                reference -> CompletableFuture.supplyAsync(
                        () -> {
                            ShardAccess replica =
                                    Objects.requireNonNull(replicas.get(reference.getShard()), "no such replica");
                            ValuePointer pointer = new ValuePointer(
                                    reference.getSegmentNumber(),
                                    reference.getOffset(),
                                    reference.getSizeBytes(),
                                    reference.getChecksum());
                            return BytesValue.of(UnsafeByteOperations.unsafeWrap(
                                    replica.getDatabase().readSegmentValue(pointer)));
                        },
                        resources.requestPool));
    }

    /** Asks {@code peers} in turn. The result fails if none supplies a value that {@code writer} accepts. */
    public CompletableFuture<Void> repairValue(ValuePointer pointer, List<NodeAddress> peers, Consumer<byte[]> writer) {
        SegmentValueReference reference = SegmentValueReference.newBuilder()
                .setShard(replica.getShard())
                .setSegmentNumber(pointer.segmentNumber())
                .setOffset(pointer.offset())
                .setSizeBytes(pointer.sizeBytes())
                .setChecksum(pointer.checksum())
                .build();
        CompletableFuture<Void> result =
                CompletableFuture.failedFuture(new IllegalStateException("there is no other replica"));
        for (NodeAddress peer : peers) {
            result = result.exceptionallyCompose(_ -> resources
                    .rpcClient
                    .call(peer, READ_VALUE, reference, TIMEOUT)
                    .thenAcceptAsync(value -> writer.accept(value.getValue().toByteArray()), resources.requestPool));
        }
        return result;
    }
}
