package org.mailrewind.shard.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.mailrewind.raft.wal.DurableFiles;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcMethod;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.shard.machine.LostValues;
import org.mailrewind.shard.proto.OfferValuesRequest;
import org.mailrewind.shard.proto.OfferValuesResponse;
import org.mailrewind.shard.proto.SegmentValueReference;
import org.mailrewind.shard.replica.NodeResources;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.ValuePointer;

/**
 * Before a replica that has moved is deleted, it supplies the values that the others have damaged. A replica marks a value with an
 * empty file before a peer can copy the damage, so that no restart hides it. The methods block.
 */
public record ValueOffers(NodeResources resources) {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final RpcMethod<OfferValuesRequest, OfferValuesResponse> OFFER_VALUES =
            RpcMethod.of("shard.OfferValues", OfferValuesRequest.parser(), OfferValuesResponse.parser());

    public void registerMethod(RpcServer server, IntFunction<Optional<ValueRepairer>> repairers) {
        server.register(
                OFFER_VALUES,
                request -> CompletableFuture.supplyAsync(
                        () -> repairers
                                .apply(request.getShard())
                                .map(repairer -> acceptOffer(repairer, request))
                                .orElse(OfferValuesResponse.getDefaultInstance()),
                        Thread::startVirtualThread));
    }

    private OfferValuesResponse acceptOffer(ValueRepairer repairer, OfferValuesRequest request) {
        OfferValuesResponse.Builder response = OfferValuesResponse.newBuilder();
        if (request.hasValue()) {
            ValuePointer pointer = LostValues.toPointer(request.getValue().getReference());
            if (repairer.isLive(pointer)) {
                repairer.writeValue(pointer, request.getValue().getValue().toByteArray(), "a replica that has moved");
            }
        } else {
            listMarkedValues(request.getShard())
                    .forEach(pointer -> response.addDamagedValues(LostValues.toReference(request.getShard(), pointer)));
        }
        return response.build();
    }

    /** Returns the marked values of each node that has some and answers. */
    public Map<NodeAddress, List<SegmentValueReference>> fetchDamagedValues(int shard) {
        OfferValuesRequest request =
                OfferValuesRequest.newBuilder().setShard(shard).build();
        Map<NodeAddress, CompletableFuture<OfferValuesResponse>> responses = new HashMap<>();
        resources
                .storageNodes
                .get()
                .forEach(node -> responses.put(node, resources.rpcClient.call(node, OFFER_VALUES, request, TIMEOUT)));
        Map<NodeAddress, List<SegmentValueReference>> valuesByNode = new HashMap<>();
        responses.forEach((node, response) -> valuesByNode.put(
                node,
                response.exceptionally(_ -> OfferValuesResponse.getDefaultInstance())
                        .join()
                        .getDamagedValuesList()));
        valuesByNode.values().removeIf(List::isEmpty);
        return valuesByNode;
    }

    /** Sends each node those of its values that the replica of {@code source} has intact. */
    public void supplyValues(ValueRepairer source, Map<NodeAddress, List<SegmentValueReference>> valuesByNode)
            throws IOException {
        try {
            valuesByNode.forEach((node, references) ->
                    references.forEach(reference -> source.findOwnValue(LostValues.toPointer(reference))
                            .ifPresent(value -> supplyValue(node, reference, value))));
        } catch (CompletionException e) {
            throw new IOException(
                    "cannot supply a damaged value of shard " + source.replica().getShard(), e.getCause());
        }
    }

    private void supplyValue(NodeAddress node, SegmentValueReference reference, byte[] value) {
        OfferValuesRequest.Builder request = OfferValuesRequest.newBuilder().setShard(reference.getShard());
        request.getValueBuilder().setReference(reference).setValue(ByteString.copyFrom(value));
        resources.rpcClient.call(node, OFFER_VALUES, request.build(), TIMEOUT).join();
    }

    void markDamagedValue(int shard, ValuePointer pointer) {
        try {
            if (Files.notExists(getMarkerPath(shard, pointer))) {
                DurableFiles.createDirectories(getDirectory(shard));
                Files.write(getMarkerPath(shard, pointer), new byte[0]);
                DurableFiles.sync(getDirectory(shard));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A marker that stays only costs a needless offer. */
    void deleteMarker(int shard, ValuePointer pointer) {
        FileUtils.deleteQuietly(getMarkerPath(shard, pointer).toFile());
    }

    public void deleteMarkers(int shard) throws IOException {
        FileUtils.deleteDirectory(getDirectory(shard).toFile());
    }

    private Stream<ValuePointer> listMarkedValues(int shard) {
        return Stream.ofNullable(getDirectory(shard).toFile().list())
                .flatMap(Stream::of)
                .filter(name -> name.matches("([0-9a-f]{2})+"))
                .map(name -> ValuePointer.decode(Family.BODIES, HexFormat.of().parseHex(name)))
                .filter(Objects::nonNull);
    }

    private Path getMarkerPath(int shard, ValuePointer pointer) {
        return getDirectory(shard).resolve(HexFormat.of().formatHex(pointer.encode()));
    }

    private Path getDirectory(int shard) {
        return resources.options.dataDirectory().resolve("damaged-values").resolve(Integer.toString(shard));
    }
}
