package org.mailrewind.bench.undo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.cluster.ClusterStatus;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.session.MailService;
import org.mailrewind.bench.session.ProtocolService;
import org.mailrewind.bench.session.VerbApiService;
import org.mailrewind.rpc.RpcTls;
import org.mailrewind.security.ReloadingTlsContext;
import picocli.CommandLine.Option;

/** The options that say how the generator reaches the cluster. Files default to those of a local cluster. */
public final class AccessOptions {
    private static final int PROTOCOL_CONCURRENCY = 256;
    private static final int VERB_API_CONCURRENCY = 4096;

    @Option(
            names = "--verb-api",
            description = "Load and verify through the front-ends' verb API instead of SMTP and IMAP.")
    private boolean usesVerbApi;

    @Option(
            names = "--secret-file",
            paramLabel = "FILE",
            description = "The cluster secret for --verb-api (default: that of the local cluster).")
    private @Nullable Path secretFile;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            description = "Requests in flight while loading and verifying (default: 256, or 4096 with --verb-api).")
    private int concurrency;

    @Option(names = "--tls", description = "Use STARTTLS for IMAP and SMTP, and mutual TLS for --verb-api.")
    private boolean usesTls;

    @Option(
            names = "--authority-file",
            paramLabel = "FILE",
            description = "The PEM certificates that --tls trusts (default: those of the local cluster).")
    private @Nullable Path authorityFile;

    @Option(
            names = "--certificate-file",
            paramLabel = "FILE",
            description = "A node's PEM certificate, for --verb-api with --tls (default: that of the local cluster).")
    private @Nullable Path certificateFile;

    @Option(names = "--key-file", paramLabel = "FILE", description = "The PEM private key of --certificate-file.")
    private @Nullable Path keyFile;

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            description = "The bin/mailrewind of another release, for the operator's commands. It needs --cluster.")
    private @Nullable Path launcher;

    /** Throws {@link IllegalArgumentException} for options that do not go together. */
    public void validate(boolean hasCluster) {
        if (!usesTls && (authorityFile != null || certificateFile != null || keyFile != null)) {
            throw new IllegalArgumentException("--authority-file, --certificate-file and --key-file need --tls");
        }
        if (launcher != null && !hasCluster) {
            throw new IllegalArgumentException("--launcher needs --cluster");
        }
        if (concurrency < 0) {
            throw new IllegalArgumentException("--concurrency cannot be negative");
        }
    }

    public boolean usesVerbApi() {
        return usesVerbApi;
    }

    public boolean usesTls() {
        return usesTls;
    }

    /** The caller closes the result's {@code bulkService}. */
    public UndoBenchmark.Access openAccess(CommandLineClient commandLine, ClusterStatus status) throws IOException {
        Path cluster = commandLine.getCluster();
        CommandLineClient operator = launcher == null ? commandLine : commandLine.withLauncher(launcher);
        ProtocolService frontends = ProtocolService.ofCluster(status, false);
        if (usesTls) {
            frontends = frontends.withTls(resolveAuthorityFile(cluster));
        }
        if (!usesVerbApi) {
            return new UndoBenchmark.Access(
                    operator, frontends, frontends, concurrency > 0 ? concurrency : PROTOCOL_CONCURRENCY);
        }
        MailService shards = new VerbApiService(
                status,
                resolveFile("--secret-file", secretFile, cluster, "cluster.secret"),
                usesTls ? loadRpcTls(cluster) : null);
        return new UndoBenchmark.Access(
                operator, frontends, shards, concurrency > 0 ? concurrency : VERB_API_CONCURRENCY);
    }

    private RpcTls loadRpcTls(Path cluster) throws IOException {
        Path certificate = resolveFile("--certificate-file", certificateFile, cluster, "tls/node.crt");
        Path key = resolveFile("--key-file", keyFile, cluster, "tls/node.key");
        Path authority = resolveAuthorityFile(cluster);
        return new RpcTls(
                ReloadingTlsContext.forMutualServer(certificate, key, authority),
                ReloadingTlsContext.forMutualClient(certificate, key, authority));
    }

    private Path resolveAuthorityFile(Path cluster) throws IOException {
        return resolveFile("--authority-file", authorityFile, cluster, "tls/ca.crt");
    }

    private static Path resolveFile(String option, @Nullable Path value, Path cluster, String localName)
            throws IOException {
        Path file = value != null ? value : cluster.resolve(localName);
        if (!Files.isReadable(file)) {
            throw new IOException("Cannot read " + file + ". Name the file with " + option + ".");
        }
        return file;
    }
}
