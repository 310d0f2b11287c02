package org.mailrewind.security;

import java.net.InetAddress;
import java.net.UnknownHostException;

/** An IPv4 or IPv6 network in CIDR notation. The constructor clears the host bits of {@code address}. */
public record IpNetwork(InetAddress address, int prefixBits) {
    public IpNetwork {
        byte[] bytes = address.getAddress();
        if (prefixBits < 0 || prefixBits > bytes.length * 8) {
            throw new IllegalArgumentException("prefix length " + prefixBits + " is outside 0.." + bytes.length * 8);
        }
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] &= (byte) (0xff00 >> Math.clamp(prefixBits - index * 8L, 0, 8));
        }
        try {
            address = InetAddress.getByAddress(bytes);
        } catch (UnknownHostException e) {
            throw new AssertionError("masking keeps the address length", e);
        }
    }

    /** Parses {@code 192.0.2.0/24}, {@code 2001:db8::/32} or a single address. Never queries DNS. */
    public static IpNetwork parse(String text) {
        String[] parts = text.strip().split("/", 2);
        InetAddress address = InetAddress.ofLiteral(parts[0]);
        return new IpNetwork(address, parts.length == 2 ? Integer.parseInt(parts[1]) : address.getAddress().length * 8);
    }

    /** The unit of per-client limits: one IPv4 address, or the /64 that one IPv6 subscriber controls. */
    public static IpNetwork ofClient(InetAddress address) {
        return new IpNetwork(address, address.getAddress().length == 4 ? 32 : 64);
    }

    public boolean contains(InetAddress candidate) {
        return candidate.getAddress().length == address.getAddress().length
                && new IpNetwork(candidate, prefixBits).equals(this);
    }

    @Override
    public String toString() {
        return address.getHostAddress() + "/" + prefixBits;
    }
}
