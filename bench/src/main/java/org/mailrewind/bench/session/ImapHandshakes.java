package org.mailrewind.bench.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.mailrewind.bench.incident.Incident;

/** Short IMAP sessions for the commands that precede a login. Each connects, runs one of them and logs out. */
public final class ImapHandshakes {
    private ImapHandshakes() {}

    public static void authenticatePlain(InetSocketAddress server, String address) throws IOException {
        byte[] credentials = ("\0" + address + "\0" + Incident.PASSWORD).getBytes(UTF_8);
        try (LineSocket socket = new LineSocket(server, null)) {
            execute(socket, "AUTHENTICATE PLAIN " + Base64.getEncoder().encodeToString(credentials));
            execute(socket, "LOGOUT");
        }
    }

    /** Uses a new context for each call, so the handshake resumes no session. */
    public static void startTls(InetSocketAddress server, Path authorityFile) throws IOException {
        try (LineSocket socket = new LineSocket(server, null)) {
            execute(socket, "STARTTLS");
            socket.startTls(createTlsContext(authorityFile).getSocketFactory());
            execute(socket, "LOGOUT");
        }
    }

    private static void execute(LineSocket socket, String command) throws IOException {
        socket.write("a " + command + "\r\n");
        String line = socket.readLine();
        while (!line.startsWith("a ")) {
            line = socket.readLine();
        }
        if (!line.startsWith("a OK")) {
            throw new ProtocolException("The IMAP server answered `" + command + "` with `" + line + "`");
        }
    }

    private static SSLContext createTlsContext(Path authorityFile) throws IOException {
        try (InputStream authority = Files.newInputStream(authorityFile)) {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            trusted.setCertificateEntry(
                    "authority", CertificateFactory.getInstance("X.509").generateCertificate(authority));
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(trusted);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException("Cannot trust the certificate in " + authorityFile, e);
        }
    }
}
