package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replaces the library's transport. Inbound messages reach it through {@code InboundMessages} instead of a server. */
@SPI(priority = 1)
public final class TransportFactory implements RaftRpcFactory {
    @Override
    public void registerProtobufSerializer(String className, Object... arguments) {}

    @Override
    public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
        return new LibraryClient();
    }

    @Override
    public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
        throw new UnsupportedOperationException("the library does not listen on " + endpoint + " itself");
    }

    /** Reports every peer as connected, so that the library never blocks on a connection attempt. */
    private static final class LibraryClient implements RpcClient {
        private @Nullable MessageSender outbound;

        @Override
        public boolean init(RpcOptions options) {
            outbound = ((LibraryOptions) options).getMessageSender();
            return true;
        }

        @Override
        public void invokeAsync(
                Endpoint endpoint, Object request, InvokeContext context, InvokeCallback callback, long timeoutMillis) {
            Objects.requireNonNull(outbound).send(endpoint, request, callback, Duration.ofMillis(timeoutMillis));
        }

        @Override
        public Object invokeSync(Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
            throw new UnsupportedOperationException("the library blocks only to ping a peer that is not connected");
        }

        @Override
        public boolean checkConnection(Endpoint endpoint) {
            return true;
        }

        @Override
        public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
            return true;
        }

        @Override
        public void closeConnection(Endpoint endpoint) {}

        @Override
        public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

        @Override
        public void shutdown() {}
    }
}
