package org.mailrewind.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.mailrewind.rpc.RpcException.Reason;

/** A network inside one process, with partitions, for tests. Messages are serialized as on a real one. */
public final class InMemoryNetwork {
    private record Direction(NodeAddress from, NodeAddress to) {}

    private final Map<NodeAddress, Server> servers = new ConcurrentHashMap<>();
    private final Set<Direction> blockedDirections = ConcurrentHashMap.newKeySet();
    private final Map<Direction, Integer> maxRequestBytes = new ConcurrentHashMap<>();
    private final Set<NodeAddress> isolatedNodes = ConcurrentHashMap.newKeySet();
    private final Map<NodeAddress, Consumer<NodeAddress>> disconnectListeners = new ConcurrentHashMap<>();
    private final Executor deliveryExecutor;

    /** Delivers messages in order on one background thread. */
    public InMemoryNetwork() {
        this(Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("in-memory-network").daemon().factory()));
    }

    /** Delivers each request and each response as one task of {@code deliveryExecutor}. */
    public InMemoryNetwork(Executor deliveryExecutor) {
        this.deliveryExecutor = deliveryExecutor;
    }

    /** Binds {@code address} until the server is closed. */
    public RpcServer newServer(NodeAddress address) {
        Server server = new Server(address);
        if (servers.putIfAbsent(address, server) != null) {
            throw new IllegalStateException("address " + address + " is already bound");
        }
        return server;
    }

    /** Returns a client whose messages originate at {@code address}. */
    public RpcClient newClient(NodeAddress address) {
        return new Client(address);
    }

    /** Silently drops all messages from {@code from} to {@code to}, requests and responses alike. */
    public void block(NodeAddress from, NodeAddress to) {
        blockedDirections.add(new Direction(from, to));
    }

    /** Silently drops all messages between {@code address} and any other node. */
    public void isolate(NodeAddress address) {
        isolatedNodes.add(address);
    }

    /** Fails the requests of {@code source} that have {@code sizeBytes} or more, like a peer that has become silent. */
    public void dropRequests(NodeAddress source, NodeAddress target, int sizeBytes) {
        maxRequestBytes.put(new Direction(source, target), sizeBytes - 1);
    }

    /** Acts on the requests to every present server. */
    public void dropRequests(NodeAddress source, int sizeBytes) {
        servers.keySet().forEach(target -> dropRequests(source, target, sizeBytes));
    }

    /** Tells the clients that {@code address} can reach that their connection to it has ended. */
    public void reportDisconnect(NodeAddress address) {
        disconnectListeners.forEach((peer, listener) -> deliver(address, peer, () -> listener.accept(address)));
    }

    /** Ends all partitions. */
    public void heal() {
        blockedDirections.clear();
        isolatedNodes.clear();
        maxRequestBytes.clear();
    }

    private void deliver(NodeAddress from, NodeAddress to, Runnable delivery) {
        deliveryExecutor.execute(() -> {
            boolean isolated = !from.equals(to) && (isolatedNodes.contains(from) || isolatedNodes.contains(to));
            if (!isolated && !blockedDirections.contains(new Direction(from, to))) {
                delivery.run();
            }
        });
    }

    private static void fail(CompletableFuture<?> result, Reason reason, String cause) {
        result.completeExceptionally(new RpcException(reason, cause));
    }

    private final class Server implements RpcServer {
        private final NodeAddress address;
        private final MethodTable methods = new MethodTable();
        private final Map<Long, CompletableFuture<?>> openCalls = new ConcurrentHashMap<>();
        private final AtomicLong nextCallId = new AtomicLong();

        Server(NodeAddress address) {
            this.address = address;
        }

        @Override
        public NodeAddress getAddress() {
            return address;
        }

        @Override
        public <Q extends MessageLite, R extends MessageLite> void register(
                RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
            methods.register(method, handler);
        }

        <R extends MessageLite> void serve(
                NodeAddress caller, RpcMethod<?, R> method, ByteString request, CompletableFuture<R> result) {
            MethodTable.Binding<?, ?> binding = methods.find(method.getId());
            if (binding == null) {
                fail(result, Reason.UNKNOWN_METHOD, address + " does not serve " + method.name());
                return;
            }
            long callId = nextCallId.getAndIncrement();
            openCalls.put(callId, result);
            result.whenComplete((_, _) -> openCalls.remove(callId));
            binding.invoke(request.asReadOnlyByteBuffer())
                    .thenApply(MessageLite::toByteString)
                    .whenComplete((response, failure) -> deliver(address, caller, () -> {
                        try {
                            if (failure == null) {
                                result.complete(method.responseParser().parseFrom(response));
                            } else {
                                fail(result, Reason.HANDLER_FAILED, failure.toString());
                            }
                        } catch (InvalidProtocolBufferException e) {
                            fail(result, Reason.HANDLER_FAILED, e.toString());
                        }
                    }));
        }

        @Override
        public void close() {
            servers.remove(address, this);
            openCalls
                    .values()
                    .forEach(result -> fail(result, Reason.CONNECTION_LOST, address + " closed the connection"));
            reportDisconnect(address);
        }
    }

    private final class Client implements RpcClient {
        private final NodeAddress source;
        private volatile boolean closed;

        Client(NodeAddress source) {
            this.source = source;
        }

        @Override
        public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
                NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
            CompletableFuture<R> result = new CompletableFuture<>();
            ByteString serialized = request.toByteString();
            CompletableFuture<Boolean> timer =
                    new CompletableFuture<Boolean>().completeOnTimeout(true, timeout.toNanos(), TimeUnit.NANOSECONDS);
            timer.thenRun(() -> fail(result, Reason.TIMEOUT, method.name() + " to " + address + " timed out"));
            result.whenComplete((_, _) -> timer.cancel(false));
            deliver(source, address, () -> {
                Server server = servers.get(address);
                if (closed || server == null) {
                    fail(
                            result,
                            closed ? Reason.UNREACHABLE : Reason.REFUSED,
                            "no connection from " + source + " to " + address);
                } else if (serialized.size()
                        > maxRequestBytes.getOrDefault(new Direction(source, address), Integer.MAX_VALUE)) {
                    fail(result, Reason.UNREACHABLE, address + " does not respond");
                } else {
                    server.serve(source, method, serialized, result);
                }
            });
            return result;
        }

        /** Replaces the listener of an earlier client at the same address. */
        @Override
        public void addDisconnectListener(Consumer<NodeAddress> listener) {
            disconnectListeners.put(source, listener);
        }

        @Override
        public void close() {
            closed = true;
        }
    }
}
