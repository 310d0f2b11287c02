package org.mailrewind.model;

import com.google.protobuf.ByteString;

/**
 * A range of client IP addresses.
 *
 * @param address from {@link ClientAddresses#encode}, with zeros after the prefix
 */
public record ClientNetwork(ByteString address, int prefixBits) {
    /**
     * Parses an IP address, or a network such as {@code 192.0.2.0/24}.
     *
     * @throws IllegalArgumentException if the text is neither
     */
    public static ClientNetwork parse(String text) {
        String[] parts = text.split("/", 2);
        ByteString address;
        try {
            address = ClientAddresses.encode(parts[0].isEmpty() ? "/" : parts[0]);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("client '" + text + "' is not an IPv4 or IPv6 address or network", e);
        }
        int maxBits = address.size() * Byte.SIZE;
        if (parts.length == 1) {
            return new ClientNetwork(address, maxBits);
        }
        if (!parts[1].matches("[0-9]{1,3}") || Integer.parseInt(parts[1]) > maxBits) {
            throw new IllegalArgumentException(
                    "the prefix length of client '" + text + "' must be from 0 to " + maxBits);
        }
        int prefixBits = Integer.parseInt(parts[1]);
        ClientNetwork network = new ClientNetwork(clearHostBits(address, prefixBits), prefixBits);
        if (!network.address().equals(address)) {
            throw new IllegalArgumentException(
                    "client '" + text + "' has bits set after its prefix; the network is " + network);
        }
        return network;
    }

    /** Returns the network with {@code prefixBits} that contains {@code address}. */
    public static ClientNetwork of(ByteString address, int prefixBits) {
        return new ClientNetwork(clearHostBits(address, prefixBits), prefixBits);
    }

    private static ByteString clearHostBits(ByteString address, int prefixBits) {
        byte[] bytes = address.toByteArray();
        for (int index = prefixBits / Byte.SIZE; index < bytes.length; index++) {
            bytes[index] &= (byte) (0xFF00 >> Math.max(0, prefixBits - index * Byte.SIZE));
        }
        return ByteString.copyFrom(bytes);
    }

    /** Returns the one spelling of the network. That of a single address has no prefix length. */
    @Override
    public String toString() {
        return ClientAddresses.format(address) + (prefixBits == address.size() * Byte.SIZE ? "" : "/" + prefixBits);
    }
}
