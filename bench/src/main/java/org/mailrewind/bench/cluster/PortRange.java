package org.mailrewind.bench.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A reservation of {@link #PORT_COUNT} free loopback ports below the ephemeral range. A listening socket on the next
 * port is the lock between processes, so the reservation holds while nodes are stopped.
 */
public final class PortRange implements Closeable {
    public static final int PORT_COUNT = 240;

    private static final int FIRST_PORT = 10_000;
    private static final int RANGE_STRIDE = 250;
    private static final int RANGE_COUNT = 40;

    private final int basePort;
    private final ServerSocket lock;

    private PortRange(int basePort, ServerSocket lock) {
        this.basePort = basePort;
        this.lock = lock;
    }

    public static PortRange reserve() throws IOException {
        int firstIndex = ThreadLocalRandom.current().nextInt(RANGE_COUNT);
        BindException lastFailure = null;
        for (int attempt = 0; attempt < RANGE_COUNT; attempt++) {
            try {
                return reserveAt(FIRST_PORT + (firstIndex + attempt) % RANGE_COUNT * RANGE_STRIDE);
            } catch (BindException e) {
                lastFailure = e;
            }
        }
        throw new IOException(
                "No " + PORT_COUNT + " consecutive loopback ports are free from " + FIRST_PORT + " to "
                        + (FIRST_PORT + RANGE_COUNT * RANGE_STRIDE) + ". Stop other local clusters.",
                lastFailure);
    }

    private static PortRange reserveAt(int basePort) throws IOException {
        ServerSocket lock = listen(basePort + PORT_COUNT);
        try {
            for (int port = basePort; port < basePort + PORT_COUNT; port++) {
                listen(port).close();
            }
        } catch (IOException e) {
            lock.close();
            throw e;
        }
        return new PortRange(basePort, lock);
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }

    public int getBasePort() {
        return basePort;
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
