package org.mailrewind.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * A typed remote procedure. Declare each one as a constant that both the caller and the handler use.
 *
 * @param name unique in the cluster and stable across releases, such as {@code shard.Submit}
 */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
        String name, Parser<Q> requestParser, Parser<R> responseParser, TrafficClass trafficClass) {

    /** Returns a method of class {@link TrafficClass#DEFAULT}. */
    public static <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> of(
            String name, Parser<Q> requestParser, Parser<R> responseParser) {
        return new RpcMethod<>(name, requestParser, responseParser, TrafficClass.DEFAULT);
    }

    /** Returns the same method on another connection. The server does not depend on the class. */
    public RpcMethod<Q, R> withTrafficClass(TrafficClass newTrafficClass) {
        return new RpcMethod<>(name, requestParser, responseParser, newTrafficClass);
    }

    /** The wire identifier. {@link String#hashCode()} is specified, and a server rejects collisions at registration. */
    public int getId() {
        return name.hashCode();
    }
}
