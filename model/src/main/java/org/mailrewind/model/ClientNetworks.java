package org.mailrewind.model;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** An immutable set of networks. A lookup takes one step for each distinct prefix length. */
public final class ClientNetworks {
    public static final ClientNetworks NONE = parse(List.of());

    private final Set<ClientNetwork> networks;
    private final int[] prefixLengths;

    private ClientNetworks(Set<ClientNetwork> networks) {
        this.networks = networks;
        prefixLengths =
                networks.stream().mapToInt(ClientNetwork::prefixBits).distinct().toArray();
    }

    /** See {@link ClientNetwork#parse}. */
    public static ClientNetworks parse(Collection<String> texts) {
        return new ClientNetworks(texts.stream().map(ClientNetwork::parse).collect(Collectors.toUnmodifiableSet()));
    }

    public boolean isEmpty() {
        return networks.isEmpty();
    }

    /** Returns the networks that contain {@code address}, which is from {@link ClientAddresses#encode}. */
    public List<ClientNetwork> listContaining(ByteString address) {
        return Arrays.stream(prefixLengths)
                .mapToObj(prefixBits -> ClientNetwork.of(address, prefixBits))
                .filter(networks::contains)
                .toList();
    }

    public boolean contains(ByteString address) {
        return !listContaining(address).isEmpty();
    }
}
