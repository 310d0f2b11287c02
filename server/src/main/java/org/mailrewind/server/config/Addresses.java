package org.mailrewind.server.config;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.mailrewind.rpc.NodeAddress;

/** Classifies configured addresses without querying DNS. */
public final class Addresses {
    private Addresses() {}

    /** Any host name other than {@code localhost} counts as exposed. */
    public static boolean isLoopback(NodeAddress address) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
        return literal == null ? address.host().equals("localhost") : literal.isLoopbackAddress();
    }

    public static boolean isWildcard(NodeAddress address) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
        return literal != null && literal.isAnyLocalAddress();
    }

    /** Resolves the host name, if there is one. */
    public static InetSocketAddress toSocketAddress(NodeAddress address) {
        return new InetSocketAddress(address.host(), address.port());
    }
}
