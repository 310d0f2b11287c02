package org.mailrewind.cli.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Assigns a local cluster's ports: front-ends in the lower half of the range, storage nodes in the upper half. */
record PortLayout(int basePort) {
    static final int PORT_COUNT = 200;
    static final int MAX_STORAGE_NODES = 50;
    static final int MAX_FRONTENDS = 16;
    private static final List<String> FRONTEND_SERVICES = List.of("imap", "smtp", "lmtp", "admin", "imaps", "smtps");
    private static final List<String> OPTIONAL_SERVICES = List.of("managesieve", "socketmap");
    private static final List<String> STORAGE_SERVICES = List.of("rpc", "admin");
    private static final int FIRST_DEFAULT_PORT = 7400;
    private static final int LAST_DEFAULT_PORT = 9800;

    static PortLayout findFreeRange() throws IOException {
        for (int base = FIRST_DEFAULT_PORT; base <= LAST_DEFAULT_PORT; base += PORT_COUNT) {
            if (IntStream.range(base, base + PORT_COUNT).allMatch(PortLayout::isPortFree)) {
                return new PortLayout(base);
            }
        }
        throw new IOException(
                "no range of " + PORT_COUNT + " ports from " + FIRST_DEFAULT_PORT + " is free; pass --base-port");
    }

    static boolean isPortFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Node numbers start at 1. */
    String getFrontendAddress(int number, String service) {
        return formatAddress((number - 1) * FRONTEND_SERVICES.size() + FRONTEND_SERVICES.indexOf(service));
    }

    /** Maps a front-end's further protocols to the unused ports at the end of the lower half, while those last. */
    Map<String, String> getOptionalAddresses(int number, int frontendCount) {
        int offset = PORT_COUNT / 2 - number * OPTIONAL_SERVICES.size();
        Map<String, String> addresses = new LinkedHashMap<>();
        if (offset >= frontendCount * FRONTEND_SERVICES.size()) {
            for (String service : OPTIONAL_SERVICES) {
                addresses.put(service, formatAddress(offset + addresses.size()));
            }
        }
        return addresses;
    }

    String getStorageAddress(int number, String service) {
        return formatAddress(
                PORT_COUNT / 2 + (number - 1) * STORAGE_SERVICES.size() + STORAGE_SERVICES.indexOf(service));
    }

    private String formatAddress(int offset) {
        return "127.0.0.1:" + (basePort + offset);
    }
}
