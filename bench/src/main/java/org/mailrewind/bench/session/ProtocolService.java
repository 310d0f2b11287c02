package org.mailrewind.bench.session;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.mailrewind.bench.cluster.ClusterStatus;

/** Reaches any mail server over IMAP and SMTP or LMTP. Connections go to the listed servers in turn. */
public final class ProtocolService implements MailService {
    private final Supplier<InetSocketAddress> imapServers;
    private final Supplier<InetSocketAddress> deliveryServers;
    private final boolean lmtp;

    public ProtocolService(List<InetSocketAddress> imapServers, List<InetSocketAddress> deliveryServers, boolean lmtp) {
        this.imapServers = rotate(imapServers);
        this.deliveryServers = rotate(deliveryServers);
        this.lmtp = lmtp;
    }

    /** Uses the front-ends that are up. */
    public static ProtocolService ofCluster(ClusterStatus status, boolean lmtp) {
        List<ClusterStatus.Node> frontends =
                status.getFrontends().stream().filter(ClusterStatus.Node::isUp).toList();
        if (frontends.isEmpty()) {
            throw new IllegalStateException("No front-end is up. Check `mailrewind cluster status`.");
        }
        return new ProtocolService(
                frontends.stream().map(node -> node.getAddress("imap")).toList(),
                frontends.stream()
                        .map(node -> node.getAddress(lmtp ? "lmtp" : "smtp"))
                        .toList(),
                lmtp);
    }

    public InetSocketAddress getNextImapServer() {
        return imapServers.get();
    }

    public SmtpConnection openSmtpConnection() throws IOException {
        return new SmtpConnection(deliveryServers.get(), lmtp);
    }

    @Override
    public MailboxSession openMailbox(String address, CommandRunner runner) {
        return new ImapSession(imapServers, address, runner);
    }

    @Override
    public DeliverySession openDelivery(CommandRunner runner) {
        return new SmtpSession(deliveryServers, lmtp, runner);
    }

    private static Supplier<InetSocketAddress> rotate(List<InetSocketAddress> servers) {
        AtomicInteger counter = new AtomicInteger();
        return () -> servers.get(Math.floorMod(counter.getAndIncrement(), servers.size()));
    }
}
