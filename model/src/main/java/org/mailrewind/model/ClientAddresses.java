package org.mailrewind.model;

import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.UnknownHostException;

/** Converts client IP addresses to and from their form in history, where each address has one spelling. */
public final class ClientAddresses {
    private ClientAddresses() {}

    /**
     * Encodes an IP address literal without any name lookup. Empty text gives empty bytes.
     *
     * @throws IllegalArgumentException if the text is not an IPv4 or IPv6 literal
     */
    public static ByteString encode(String literal) {
        if (literal.isEmpty()) {
            return ByteString.EMPTY;
        }
        // A zone index names an interface of the front-end's machine, which this machine may not have.
        int zoneIndex = literal.indexOf('%');
        String unscoped = zoneIndex < 0 ? literal : literal.substring(0, zoneIndex);
        return ByteString.copyFrom(InetAddress.ofLiteral(unscoped).getAddress());
    }

    public static String format(ByteString encoded) {
        try {
            return encoded.isEmpty()
                    ? ""
                    : InetAddress.getByAddress(encoded.toByteArray()).getHostAddress();
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException("an IP address cannot have " + encoded.size() + " bytes", e);
        }
    }
}
