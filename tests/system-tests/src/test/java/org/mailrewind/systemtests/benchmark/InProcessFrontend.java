package org.mailrewind.systemtests.benchmark;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.channel.local.LocalServerChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.nio.file.Path;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.imap.ImapOptions;
import org.mailrewind.imap.ImapServer;
import org.mailrewind.security.Connection;
import org.mailrewind.security.ListenerOptions;
import org.mailrewind.security.LoginVerifier;

/** A front-end's IMAP service on Netty's in-process transport, which replaces the listener and its sockets. */
final class InProcessFrontend {
    private final LocalAddress address = new LocalAddress("imap");
    private final EventLoopGroup eventLoops =
            new MultiThreadIoEventLoopGroup(2, new DefaultThreadFactory("mail-io", true), LocalIoHandler.newFactory());

    InProcessFrontend(MailboxClient shardClient, Path spoolDirectory) {
        MeterRegistry registry = new SimpleMeterRegistry();
        ImapServer server = new ImapServer(
                shardClient, new LoginVerifier(1, registry), ImapOptions.defaults(spoolDirectory), registry);
        ListenerOptions options = ListenerOptions.onLoopback("imap", 0);
        new ServerBootstrap()
                .group(eventLoops)
                .channel(LocalServerChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        server.initializeConnection(
                                new Connection(channel, options, InetAddress.getLoopbackAddress(), false));
                    }
                })
                .bind(address)
                .syncUninterruptibly();
    }

    /** Netty derives a default local address from an identity hash code, which collides among 100,000 channels. */
    void connectClient(int clientIndex, ChannelHandler client) {
        new Bootstrap()
                .group(eventLoops)
                .channel(LocalChannel.class)
                .handler(client)
                .connect(address, new LocalAddress("client" + clientIndex))
                .syncUninterruptibly();
    }
}
