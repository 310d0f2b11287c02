package org.mailrewind.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadingTlsContextTest {
    private final Identity root = CertificateAuthority.create("root").identity();
    private final Identity issuer = issueCertificate(root, "issuer", 5);
    private final Identity leaf = issueCertificate(issuer, "leaf", 90);

    @TempDir
    private Path directory;

    @Test
    void expiryIsTheEarliestOfTheChain() throws IOException {
        ReloadingTlsContext context =
                ReloadingTlsContext.forServer(writeFiles("leaf", leaf, issuer), directory.resolve("leaf.key"));

        assertThat(context.getExpiry()).isEqualTo(getIssuerExpiry());
    }

    @Test
    void expiryCoversOnlyTheIssuingAuthority() throws IOException {
        Path authorityFile = writeFiles("authorities", issueCertificate(root, "retired", 1), issuer);
        ReloadingTlsContext context = ReloadingTlsContext.forMutualClient(
                writeFiles("leaf", leaf), directory.resolve("leaf.key"), authorityFile);

        assertThat(context.getExpiry()).isEqualTo(getIssuerExpiry());
    }

    private Instant getIssuerExpiry() {
        return Identity.getExpiry(issuer.chain().getFirst());
    }

    private static Identity issueCertificate(Identity authority, String name, int validityDays) {
        return new CertificateAuthority(authority)
                .issueCertificate(name, List.of("localhost"), Duration.ofDays(validityDays));
    }

    /** Writes the certificates of {@code identities} and the key of the first, and returns the certificate file. */
    private Path writeFiles(String name, Identity... identities) throws IOException {
        List<X509Certificate> certificates = Stream.of(identities)
                .map(identity -> identity.chain().getFirst())
                .toList();
        Path certificateFile = directory.resolve(name + ".crt");
        new Identity(identities[0].key(), certificates).write(certificateFile, directory.resolve(name + ".key"));
        return certificateFile;
    }
}
