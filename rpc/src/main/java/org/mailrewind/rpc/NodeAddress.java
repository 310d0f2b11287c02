package org.mailrewind.rpc;

import java.util.Comparator;
import java.util.Locale;

/**
 * The RPC endpoint of a node, which is also the node's identity in the cluster.
 *
 * @param host a host name or an IP literal (IPv6 without brackets); stored in lower case
 * @param port the TCP port, 1 to 65535
 */
public record NodeAddress(String host, int port) implements Comparable<NodeAddress> {
    private static final Comparator<NodeAddress> ORDER =
            Comparator.comparing(NodeAddress::host).thenComparingInt(NodeAddress::port);

    public NodeAddress {
        if (host.isEmpty() || host.chars().anyMatch(c -> c <= ' ' || "[],/".indexOf(c) >= 0)) {
            throw new IllegalArgumentException("host '" + host + "' is not a host name or an IP address");
        }
        if (port < 1 || port > 65_535) {
            throw new IllegalArgumentException("port " + port + " is outside the range 1 to 65535");
        }
        host = host.toLowerCase(Locale.ROOT);
    }

    /** Parses {@code host:port} or {@code [IPv6]:port}, the inverse of {@link #toString()}. */
    public static NodeAddress parse(String text) {
        String address = text.strip();
        int separator = address.lastIndexOf(':');
        String host = address.substring(0, Math.max(separator, 0));
        String port = address.substring(separator + 1);
        boolean bracketed = host.startsWith("[") && host.endsWith("]");
        if (host.isEmpty() || !port.matches("[0-9]{1,5}") || (!bracketed && host.contains(":"))) {
            throw new IllegalArgumentException("node address '" + text + "' must be HOST:PORT or [IPV6]:PORT");
        }
        return new NodeAddress(bracketed ? host.substring(1, host.length() - 1) : host, Integer.parseInt(port));
    }

    @Override
    public int compareTo(NodeAddress other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return (host.indexOf(':') >= 0 ? "[" + host + "]" : host) + ":" + port;
    }
}
