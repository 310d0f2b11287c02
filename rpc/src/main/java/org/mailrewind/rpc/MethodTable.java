package org.mailrewind.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The handlers of one server, by method id. */
final class MethodTable {
    private final Map<Integer, Binding<?, ?>> bindings = new ConcurrentHashMap<>();

    record Binding<Q extends MessageLite, R extends MessageLite>(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        /** Parses and handles a request; every failure is reported through the future. */
        CompletableFuture<R> invoke(ByteBuffer payload) {
            try {
                return handler.handle(method.requestParser().parseFrom(payload));
            } catch (InvalidProtocolBufferException | RuntimeException e) {
                return CompletableFuture.failedFuture(e);
            }
        }
    }

    <Q extends MessageLite, R extends MessageLite> void register(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        Binding<?, ?> existing = bindings.putIfAbsent(method.getId(), new Binding<>(method, handler));
        if (existing != null) {
            throw new IllegalStateException("method " + method.name() + " has the same id as the registered method "
                    + existing.method().name());
        }
    }

    @Nullable
    Binding<?, ?> find(int methodId) {
        return bindings.get(methodId);
    }
}
