package org.mailrewind.rpc;

import io.netty.handler.ssl.SslContext;
import java.util.function.Supplier;

/**
 * The TLS contexts of a node, fetched for each connection so that certificates can be renewed. For mutual TLS,
 * {@code server} requires a client certificate.
 */
public record RpcTls(Supplier<SslContext> server, Supplier<SslContext> client) {}
