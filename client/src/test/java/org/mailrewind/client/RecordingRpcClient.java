package org.mailrewind.client;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcMethod;

/** Keeps each call for the test to answer. */
final class RecordingRpcClient implements RpcClient {
    record SentCall(NodeAddress node, MessageLite request, CompletableFuture<Object> response) {}

    final List<SentCall> sentCalls = new ArrayList<>();

    @Override
    @SuppressWarnings("unchecked") // Each test answers with the method's response type.
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        CompletableFuture<Object> response = new CompletableFuture<>();
        sentCalls.add(new SentCall(address, request, response));
        return response.thenApply(value -> (R) value);
    }

    SentCall takeCall(NodeAddress node) {
        SentCall call = sentCalls.stream()
                .filter(sent -> sent.node().equals(node))
                .findFirst()
                .orElseThrow();
        sentCalls.remove(call);
        return call;
    }

    @Override
    public void close() {}
}
