package org.mailrewind.bench.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.file.Path;
import java.util.Base64;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.security.ClientTls;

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
            socket.startTls(ClientTls.createContext(authorityFile).getSocketFactory());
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
}
