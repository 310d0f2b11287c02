package org.mailrewind.server;

import java.io.IOException;
import org.mailrewind.server.config.NodeConfiguration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of a node process. */
public final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private Node() {}

    /** Reads the secrets and certificates that {@code configuration} names, and fails as a start would. */
    public static void checkFiles(NodeConfiguration configuration) throws IOException {
        Credentials.load(configuration);
        if (configuration.role() == NodeConfiguration.Role.STORAGE) {
            StorageNode.checkFiles(configuration);
        }
    }

    /** Starts the node and blocks. On SIGTERM or SIGINT it stops gracefully and ends the process with status 0. */
    public static void runUntilShutdown(NodeConfiguration configuration) throws IOException, InterruptedException {
        Credentials credentials = Credentials.load(configuration);
        Logging.applySettings(configuration.log(), configuration.name());
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, failure) -> LOG.error("Thread {} failed", thread.getName(), failure));
        NodeContext context = new NodeContext(configuration, credentials);
        try {
            context.register(DataDirectoryLock.acquireLock(configuration.dataDirectory()));
            switch (configuration.role()) {
                case STORAGE -> StorageNode.start(context);
                case FRONTEND -> FrontendNode.start(context);
            }
        } catch (IOException | RuntimeException e) {
            stopNode(context);
            throw e;
        }
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            stopNode(context);
                            Runtime.getRuntime().halt(0);
                        },
                        "shutdown"));
        LOG.info(
                "Started {} on {} with its data in {}",
                configuration.name(),
                configuration.listBoundAddresses(),
                configuration.dataDirectory());
        Thread.currentThread().join();
    }

    private static void stopNode(NodeContext context) {
        LOG.info("Stopping");
        context.close();
        LOG.info("Stopped");
        Logging.stopLogging();
    }
}
