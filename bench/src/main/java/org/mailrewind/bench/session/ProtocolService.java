package org.mailrewind.bench.session;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.cluster.ClusterStatus;
import org.mailrewind.security.ClientTls;

/** Reaches any mail server over IMAP and SMTP or LMTP. Connections go to the listed servers in turn. */
public final class ProtocolService implements MailService {
    private final Supplier<InetSocketAddress> imapServers;
    private final Supplier<InetSocketAddress> deliveryServers;
    private final boolean lmtp;
    private final @Nullable SSLSocketFactory tls;

    public ProtocolService(List<InetSocketAddress> imapServers, List<InetSocketAddress> deliveryServers, boolean lmtp) {
        this(rotate(imapServers), rotate(deliveryServers), lmtp, null);
    }

    private ProtocolService(
            Supplier<InetSocketAddress> imapServers,
            Supplier<InetSocketAddress> deliveryServers,
            boolean lmtp,
            @Nullable SSLSocketFactory tls) {
        this.imapServers = imapServers;
        this.deliveryServers = deliveryServers;
        this.lmtp = lmtp;
        this.tls = tls;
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

    /** Returns a service whose connections use STARTTLS and trust only the certificates in {@code authorityFile}. */
    public ProtocolService withTls(Path authorityFile) throws IOException {
        return new ProtocolService(
                imapServers,
                deliveryServers,
                lmtp,
                ClientTls.createContext(authorityFile).getSocketFactory());
    }

    public ImapConnection openImapConnection(String address) throws IOException {
        return new ImapConnection(imapServers.get(), null, tls, address);
    }

    public InetSocketAddress getNextImapServer() {
        return imapServers.get();
    }

    public SmtpConnection openSmtpConnection() throws IOException {
        return new SmtpConnection(deliveryServers.get(), lmtp, tls);
    }

    @Override
    public ImapSession openMailbox(String address, CommandRunner runner) {
        return new ImapSession(this, address, runner);
    }

    @Override
    public DeliverySession openDelivery(CommandRunner runner) {
        return new SmtpSession(this, runner);
    }

    private static Supplier<InetSocketAddress> rotate(List<InetSocketAddress> servers) {
        AtomicInteger counter = new AtomicInteger();
        return () -> servers.get(Math.floorMod(counter.getAndIncrement(), servers.size()));
    }
}
