package org.mailrewind.client;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.mailrewind.client.proto.RelayRequest;
import org.mailrewind.client.proto.RelayResponse;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcException;
import org.mailrewind.rpc.RpcException.Reason;
import org.mailrewind.rpc.RpcMethod;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.rpc.TrafficClass;

/** Both ends of a call through a third node. A failure of either hop keeps its {@link Reason}, and so its known or unknown outcome. */
final class Relay {
    private static final RpcMethod<RelayRequest, RelayResponse> RELAY =
            RpcMethod.of("shard.Relay", RelayRequest.parser(), RelayResponse.parser());
    private static final List<RpcMethod<?, ?>> RELAYED_METHODS =
            List.of(ShardMethods.MAILBOX, ShardMethods.CONTROL, ShardMethods.GET_SHARD_MAP);

    private Relay() {}

    /** Acts like {@link RpcClient#call} to {@code target}. */
    static <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callThrough(
            RpcClient rpc, NodeAddress relay, NodeAddress target, RpcMethod<Q, R> method, Q request, Duration timeout) {
        RelayRequest relayed = RelayRequest.newBuilder()
                .setTarget(target.toString())
                .setMethod(method.name())
                .setRequest(request.toByteString())
                .setTimeoutMs(timeout.toMillis())
                .setTrafficClass(method.trafficClass().name())
                .build();
        return rpc.call(relay, RELAY.withTrafficClass(method.trafficClass()), relayed, timeout)
                .thenApply(response -> parseResponse(method, response));
    }

    private static <R extends MessageLite> R parseResponse(RpcMethod<?, R> method, RelayResponse response) {
        if (!response.getFailureReason().isEmpty()) {
            Reason reason = Arrays.stream(Reason.values())
                    .filter(known -> known.name().equals(response.getFailureReason()))
                    .findFirst()
                    .orElse(Reason.CONNECTION_LOST);
            throw new RpcException(reason, response.getFailureMessage());
        }
        try {
            return method.responseParser().parseFrom(response.getResponse());
        } catch (InvalidProtocolBufferException e) {
            throw new RpcException(Reason.HANDLER_FAILED, "malformed response: " + e.getMessage());
        }
    }

    /** Relays calls to the nodes that satisfy {@code isStorageNode}. {@code rpc} must call them directly, so no call loops. */
    static void registerMethod(
            RpcServer server, RpcClient rpc, Predicate<NodeAddress> isStorageNode, List<RpcMethod<?, ?>> otherMethods) {
        server.register(RELAY, request -> {
            NodeAddress target = NodeAddress.parse(request.getTarget());
            return Stream.concat(RELAYED_METHODS.stream(), otherMethods.stream())
                    .filter(method -> method.name().equals(request.getMethod()) && isStorageNode.test(target))
                    .findFirst()
                    .map(method -> callTarget(rpc, target, method, request))
                    .orElseGet(() -> CompletableFuture.completedFuture(describeFailure(new RpcException(
                            Reason.UNREACHABLE,
                            server.getAddress() + " relays no " + request.getMethod() + " to " + target))));
        });
    }

    private static <Q extends MessageLite, R extends MessageLite> CompletableFuture<RelayResponse> callTarget(
            RpcClient rpc, NodeAddress target, RpcMethod<Q, R> method, RelayRequest request) {
        try {
            return rpc.call(
                            target,
                            method.withTrafficClass(TrafficClass.valueOf(request.getTrafficClass())),
                            method.requestParser().parseFrom(request.getRequest()),
                            Duration.ofMillis(request.getTimeoutMs()))
                    .thenApply(response -> RelayResponse.newBuilder()
                            .setResponse(response.toByteString())
                            .build())
                    .exceptionally(failure ->
                            describeFailure(RpcException.findIn(failure).orElseThrow()));
        } catch (InvalidProtocolBufferException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static RelayResponse describeFailure(RpcException failure) {
        return RelayResponse.newBuilder()
                .setFailureReason(failure.getReason().name())
                .setFailureMessage(String.valueOf(failure.getMessage()))
                .build();
    }
}
