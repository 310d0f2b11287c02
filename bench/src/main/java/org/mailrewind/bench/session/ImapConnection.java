package org.mailrewind.bench.session;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.incident.Incident;

/** A logged-in IMAP connection that runs one command at a time, without retries. */
public final class ImapConnection implements Closeable {
    private static final byte[] NO_LITERAL = {};

    /** One response: its text without the content of literals, and its last literal. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    public record Response(String text, byte[] literal) {}

    private final LineSocket socket;
    private final boolean hasObjectIds;

    /** Connects, from {@code source} unless it is null, and logs in with the incident's password. */
    public ImapConnection(InetSocketAddress server, @Nullable InetAddress source, String address) throws IOException {
        this(server, source, null, address);
    }

    /** Also runs STARTTLS before the login, unless {@code tls} is null. */
    ImapConnection(
            InetSocketAddress server, @Nullable InetAddress source, @Nullable SSLSocketFactory tls, String address)
            throws IOException {
        socket = new LineSocket(server, source);
        try {
            String greeting = socket.readLine();
            if (!greeting.startsWith("* OK")) {
                throw new TemporaryRefusalException(greeting);
            }
            if (tls != null) {
                execute("STARTTLS");
                socket.startTls(tls);
            }
            hasObjectIds = execute("LOGIN " + address + " " + Incident.PASSWORD).stream()
                    .anyMatch(response -> response.text.contains(" OBJECTID"));
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    public void setReadTimeout(Duration timeout) throws IOException {
        socket.setReadTimeout(timeout);
    }

    /** Returns whether the capabilities in the LOGIN response include OBJECTID (RFC 8474). */
    boolean hasObjectIds() {
        return hasObjectIds;
    }

    /**
     * Returns the command's responses, of which the last is the tagged OK.
     *
     * @throws ProtocolException if the server rejects the command permanently
     */
    public List<Response> execute(String command) throws IOException {
        socket.write("a " + command + "\r\n");
        return readResponses(command);
    }

    /** Like {@link #execute(String)}, with a last argument that is a non-synchronizing literal (RFC 7888). */
    public List<Response> execute(String command, ByteBuffer literal) throws IOException {
        socket.write("a " + command + " {" + literal.remaining() + "+}\r\n");
        socket.write(literal, "\r\n");
        return readResponses(command);
    }

    /** Runs a command that the server must refuse with NO and the response code {@code expectedCode}. */
    public void executeRefused(String command, String expectedCode) throws IOException {
        socket.write("a " + command + "\r\n");
        String line = socket.readLine();
        if (!line.startsWith("a NO [" + expectedCode + "]")) {
            throw new ProtocolException("The IMAP server answered `" + command + "` with `" + line + "`");
        }
    }

    private List<Response> readResponses(String command) throws IOException {
        List<Response> responses = new ArrayList<>();
        while (true) {
            Response response = readResponse();
            responses.add(response);
            if (response.text.startsWith("a OK")) {
                return responses;
            } else if (response.text.startsWith("a NO [UNAVAILABLE]") || response.text.startsWith("a NO [INUSE]")) {
                throw new TemporaryRefusalException(response.text);
            } else if (response.text.startsWith("a ")) {
                throw new ProtocolException("The IMAP server answered `" + command + "` with `" + response.text + "`");
            } else if (response.text.startsWith("* BYE")) {
                throw new IOException(response.text);
            }
        }
    }

    /** Enters IDLE and returns once the server has confirmed it. */
    public void startIdle() throws IOException {
        socket.write("a IDLE\r\n");
        for (String line = socket.readLine(); !line.startsWith("+"); line = socket.readLine()) {
            if (line.startsWith("a ")) {
                throw new ProtocolException("The IMAP server answered IDLE with `" + line + "`");
            }
        }
    }

    public void endIdle() throws IOException {
        socket.write("DONE\r\n");
        readResponses("IDLE");
    }

    /** Logs out. Unlike {@link #execute}, it expects the BYE. */
    public void executeLogout() throws IOException {
        socket.write("a LOGOUT\r\n");
        socket.readLine();
        readResponses("LOGOUT");
    }

    private Response readResponse() throws IOException {
        String text = socket.readLine();
        byte[] literal = NO_LITERAL;
        for (String line = text; line.endsWith("}"); text += line) {
            literal = socket.readBytes(Integer.parseInt(line, line.lastIndexOf('{') + 1, line.length() - 1, 10));
            line = socket.readLine();
        }
        return new Response(text, literal);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
