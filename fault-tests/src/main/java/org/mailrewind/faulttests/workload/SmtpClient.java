package org.mailrewind.faulttests.workload;

import java.io.IOException;
import java.util.List;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Outcome;

/** Sends mail over SMTP or LMTP, one transaction per connection. */
public final class SmtpClient {
    private SmtpClient() {}

    /** Makes one attempt. Its interval covers the last command sent, which is the email itself if it got that far. */
    public static Attempt send(Frontend frontend, boolean lmtp, String recipient, TestEmail email) {
        long startNanos = System.nanoTime();
        Outcome outcomeWithoutReply = Outcome.REFUSED;
        try (LineConnection connection =
                new LineConnection(frontend.host(), lmtp ? frontend.lmtpPort() : frontend.smtpPort(), null)) {
            String content = email.format() + ".";
            String reply = readReply(connection);
            for (String command : List.of(
                    (lmtp ? "LHLO" : "EHLO") + " sender.example.org",
                    "MAIL FROM:<sender@example.org>",
                    "RCPT TO:<" + recipient + ">",
                    "DATA",
                    content)) {
                if (!reply.startsWith("2") && !reply.startsWith("3")) {
                    break;
                }
                if (command.equals(content)) {
                    outcomeWithoutReply = Outcome.UNKNOWN;
                }
                startNanos = System.nanoTime();
                connection.writeLine(command);
                reply = readReply(connection);
            }
            Outcome outcome = reply.startsWith("250")
                    ? Outcome.ACKNOWLEDGED
                    : reply.startsWith("4") ? Outcome.REFUSED : Outcome.BOUNCED;
            return new Attempt(true, Interval.endNow(startNanos), outcome, reply);
        } catch (IOException e) {
            return new Attempt(true, Interval.endNow(startNanos), outcomeWithoutReply, e.toString());
        }
    }

    private static String readReply(LineConnection connection) throws IOException {
        String line = connection.readLine();
        while (line.startsWith("-", 3)) {
            line = connection.readLine();
        }
        return line;
    }
}
