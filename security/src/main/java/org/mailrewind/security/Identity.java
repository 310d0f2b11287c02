package org.mailrewind.security;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A private key with its certificate chain, leaf first, stored as two PEM files. */
public record Identity(PrivateKey key, List<X509Certificate> chain) {
    /** Reads both files and checks that the key belongs to the leaf certificate. */
    public static Identity read(Path certificateFile, Path keyFile) throws IOException {
        Identity identity = new Identity(readKey(keyFile), readCertificates(certificateFile));
        if (!identity.isKeyMatching()) {
            throw new IOException("the key in " + keyFile + " does not match the certificate in " + certificateFile);
        }
        return identity;
    }

    public static List<X509Certificate> readCertificates(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new IOException(file + " contains no certificate");
            }
            return certificates;
        } catch (CertificateException e) {
            throw new IOException(file + " is not a PEM certificate: " + e.getMessage(), e);
        }
    }

    /** Writes both files, the key readable by its owner only. Fails if either exists. */
    public void write(Path certificateFile, Path keyFile) throws IOException {
        SecretFiles.create(keyFile, encodePem("PRIVATE KEY", key.getEncoded()));
        StringBuilder text = new StringBuilder();
        try {
            for (X509Certificate certificate : chain) {
                text.append(encodePem("CERTIFICATE", certificate.getEncoded()));
            }
        } catch (CertificateException e) {
            throw new IOException("cannot encode the certificate for " + certificateFile, e);
        }
        Files.writeString(certificateFile, text, StandardOpenOption.CREATE_NEW);
    }

    @Override
    public String toString() {
        return chain.getFirst().getSubjectX500Principal().getName();
    }

    static Instant getExpiry(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }

    private static PrivateKey readKey(Path file) throws IOException {
        JcaPEMKeyConverter converter =
                new JcaPEMKeyConverter().setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC");
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            for (Object object = parser.readObject(); object != null; object = parser.readObject()) {
                if (object instanceof PrivateKeyInfo info) {
                    return converter.getPrivateKey(info);
                }
                if (object instanceof PEMKeyPair pair) {
                    return converter.getPrivateKey(pair.getPrivateKeyInfo());
                }
            }
        }
        throw new IOException(file + " contains no unencrypted PEM private key");
    }

    private boolean isKeyMatching() {
        try {
            Signature signature = Signature.getInstance(
                    switch (key.getAlgorithm()) {
                        case "RSA" -> "SHA256withRSA";
                        case "EC" -> "SHA256withECDSA";
                        default -> key.getAlgorithm();
                    });
            signature.initSign(key);
            byte[] proof = signature.sign();
            signature.initVerify(chain.getFirst().getPublicKey());
            return signature.verify(proof);
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    private static String encodePem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }
}
