package org.mailrewind.bench;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.cluster.ClusterStatus;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.Filter;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.session.ProtocolService;
import org.mailrewind.bench.undo.Operator;
import org.mailrewind.rpc.NodeAddress;
import picocli.CommandLine.Option;

/** A benchmark that runs against a Mailrewind cluster or, with {@code --imap} and {@code --lmtp}, any other server. */
abstract class ServerCommand extends MeasurementCommand {
    /**
     * The server under test, with the repaired filter active.
     *
     * @param mailboxes the record of its empty mailboxes
     * @param frontendPids empty unless it is a Mailrewind cluster
     */
    record Server(ProtocolService service, List<MailboxRecord> mailboxes, List<Long> frontendPids) {}

    @Option(
            names = "--imap",
            paramLabel = "HOST:PORT",
            description = "Measure this server. It needs the empty mailboxes and the filter of `bench export`.")
    private @Nullable String imapServer;

    @Option(names = "--lmtp", paramLabel = "HOST:PORT", description = "The LMTP listener of the --imap server.")
    private @Nullable String lmtpServer;

    /** Returns the incident that the options define, or throws {@link IllegalArgumentException}. */
    abstract Incident buildIncident();

    /** Runs the benchmark, prints its result and returns the exit status. */
    abstract int measure(Incident incident, Server server) throws IOException;

    @Override
    public final Integer call() throws IOException {
        checkUsage((imapServer == null) == (lmtpServer == null), "--imap and --lmtp go together");
        Incident incident = convertOptions(this::buildIncident);
        List<MailboxRecord> mailboxes = IntStream.range(0, incident.mailboxCount())
                .mapToObj(index -> MailboxRecord.ofEmptyMailbox(index, Filter.REPAIRED))
                .toList();
        if (imapServer != null && lmtpServer != null) {
            ProtocolService service = new ProtocolService(parseServer(imapServer), parseServer(lmtpServer), true);
            return measure(incident, new Server(service, mailboxes, List.of()));
        }
        return runOnCluster(List.of("--frontends=1"), commandLine -> {
            Operator operator = new Operator(commandLine, incident);
            operator.createMailboxes(incident.listAddresses());
            operator.setFilter(Filter.REPAIRED);
            ClusterStatus status = commandLine.getStatus();
            List<Long> pids = status.getFrontends().stream()
                    .filter(ClusterStatus.Node::isUp)
                    .map(ClusterStatus.Node::getPid)
                    .toList();
            return measure(incident, new Server(ProtocolService.ofCluster(status, true), mailboxes, pids));
        });
    }

    private List<InetSocketAddress> parseServer(String text) {
        NodeAddress address = convertOptions(() -> NodeAddress.parse(text));
        return List.of(new InetSocketAddress(address.host(), address.port()));
    }
}
