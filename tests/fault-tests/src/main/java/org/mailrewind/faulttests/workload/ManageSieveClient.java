package org.mailrewind.faulttests.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.cluster.Sandbox;
import org.mailrewind.faulttests.history.Outcome;

/** One ManageSieve session, which uses only the script {@link #SCRIPT_NAME}. Sources must be ASCII. */
final class ManageSieveClient implements Closeable {
    static final String SCRIPT_NAME = "rules";

    private static final Pattern LITERAL = Pattern.compile("\\{(\\d+)}$");

    /** @param literal the last literal of the response, or the empty string */
    private record Reply(String status, String literal) {}

    private final LineConnection connection;

    ManageSieveClient(Frontend frontend, String address, @Nullable String sourceHost) throws IOException {
        connection = new LineConnection(frontend.host(), Sandbox.MANAGESIEVE_PORT, sourceHost);
        try {
            requireOk(readReply());
            byte[] credentials = ("\0" + address + "\0" + AdminClient.INITIAL_PASSWORD).getBytes(UTF_8);
            requireOk(sendCommand(
                    "AUTHENTICATE \"PLAIN\" \"" + Base64.getEncoder().encodeToString(credentials) + "\""));
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    Outcome putScript(String source) {
        try {
            String status = sendCommand("PUTSCRIPT \"" + SCRIPT_NAME + "\" {" + source.length() + "+}\r\n" + source)
                    .status();
            return status.startsWith("OK")
                    ? Outcome.ACKNOWLEDGED
                    : status.startsWith("NO (TRYLATER)") ? Outcome.REFUSED : Outcome.BOUNCED;
        } catch (IOException _) {
            return Outcome.UNKNOWN;
        }
    }

    String getScript() throws IOException {
        return requireOk(sendCommand("GETSCRIPT \"" + SCRIPT_NAME + "\"")).literal();
    }

    private Reply sendCommand(String command) throws IOException {
        connection.writeLine(command);
        return readReply();
    }

    private Reply readReply() throws IOException {
        String literal = "";
        while (true) {
            String line = connection.readLine();
            if (line.startsWith("BYE")) {
                throw new IOException(line);
            }
            Matcher length = LITERAL.matcher(line);
            if (length.find()) {
                literal = connection.readBytes(Integer.parseInt(length.group(1)));
            }
            if (line.startsWith("OK") || line.startsWith("NO")) {
                return new Reply(line, literal);
            }
        }
    }

    private static Reply requireOk(Reply reply) throws IOException {
        if (!reply.status().startsWith("OK")) {
            throw new IOException(reply.status());
        }
        return reply;
    }

    @Override
    public void close() {
        connection.close();
    }
}
