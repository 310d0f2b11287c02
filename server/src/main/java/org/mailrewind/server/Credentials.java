package org.mailrewind.server;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.admin.http.AdminToken;
import org.mailrewind.rpc.RpcTls;
import org.mailrewind.security.ReloadingTlsContext;
import org.mailrewind.security.SecretFiles;
import org.mailrewind.server.config.AdminSettings;
import org.mailrewind.server.config.ClusterSettings.MutualTlsFiles;
import org.mailrewind.server.config.NodeConfiguration;
import org.mailrewind.server.config.NodeConfiguration.CertificateFiles;

/** The secrets and certificates that a configuration names. */
record Credentials(
        String clusterSecret,
        List<AdminToken> tokens,
        @Nullable ReloadingTlsContext listenerTls,
        @Nullable RpcTls rpcTls) {

    static Credentials load(NodeConfiguration configuration) throws IOException {
        List<AdminToken> tokens = new ArrayList<>();
        for (AdminSettings.Token token : configuration.admin().tokens()) {
            AdminToken loaded = token.createToken(SecretFiles.readToken(token.tokenFile()));
            for (AdminToken other : tokens) {
                if (other.secret().equals(loaded.secret())
                        && (other.role() != loaded.role() || !other.domains().equals(loaded.domains()))) {
                    throw new IOException("admin.tokens: " + other.name() + " and " + token.name()
                            + " have the same secret and different rights; give each its own token_file");
                }
            }
            tokens.add(loaded);
        }
        CertificateFiles listener = configuration.tls();
        MutualTlsFiles mutual = configuration.cluster().tls();
        return new Credentials(
                SecretFiles.readToken(configuration.cluster().secretFile()),
                tokens,
                listener == null ? null : ReloadingTlsContext.forServer(listener.certificateFile(), listener.keyFile()),
                mutual == null
                        ? null
                        : new RpcTls(
                                ReloadingTlsContext.forMutualServer(
                                        mutual.certificateFile(), mutual.keyFile(), mutual.authorityFile()),
                                ReloadingTlsContext.forMutualClient(
                                        mutual.certificateFile(), mutual.keyFile(), mutual.authorityFile())));
    }

    void registerMetrics(MeterRegistry registry) {
        if (listenerTls != null) {
            registerExpiry(registry, "listener", listenerTls);
        }
        if (rpcTls != null && rpcTls.client() instanceof ReloadingTlsContext context) {
            registerExpiry(registry, "cluster", context);
        }
    }

    @Override
    public String toString() {
        return "Credentials";
    }

    private static void registerExpiry(MeterRegistry registry, String certificate, ReloadingTlsContext context) {
        Gauge.builder(
                        "mailrewind.certificate.expiry.timestamp.seconds",
                        () -> context.getExpiry().getEpochSecond())
                .tag("certificate", certificate)
                .register(registry);
    }
}
