package org.mailrewind.faulttests.workload;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Outcome;

/** Sends mail over SMTP or LMTP, one transaction per connection. */
public final class SmtpClient {
    private final List<String> recipients;
    private final Map<String, Attempt> attemptsByRecipient = new HashMap<>();
    private long commandStartNanos = System.nanoTime();
    private Outcome outcomeWithoutReply = Outcome.REFUSED;

    private SmtpClient(List<String> recipients) {
        this.recipients = recipients;
    }

    public static Attempt send(Frontend frontend, boolean lmtp, String recipient, TestEmail email) {
        return send(frontend, lmtp, List.of(recipient), email).getFirst();
    }

    /**
     * Runs one transaction, and returns one attempt per recipient. An attempt's interval covers the command that
     * decided it, which is the email itself if it got that far.
     */
    static List<Attempt> send(Frontend frontend, boolean lmtp, List<String> recipients, TestEmail email) {
        SmtpClient transaction = new SmtpClient(recipients);
        try (LineConnection connection =
                new LineConnection(frontend.host(), lmtp ? frontend.lmtpPort() : frontend.smtpPort(), null)) {
            transaction.runTransaction(connection, lmtp, email);
        } catch (IOException e) {
            transaction.recordAttempts(recipients, transaction.outcomeWithoutReply, e.toString());
        }
        return recipients.stream().map(transaction.attemptsByRecipient::get).toList();
    }

    private void runTransaction(LineConnection connection, boolean lmtp, TestEmail email) throws IOException {
        if (!checkReply(readReply(connection), recipients)
                || !checkReply(sendCommand(connection, (lmtp ? "LHLO" : "EHLO") + " sender.example.org"), recipients)
                || !checkReply(sendCommand(connection, "MAIL FROM:<sender@example.org>"), recipients)) {
            return;
        }
        List<String> accepted = new ArrayList<>();
        for (String recipient : recipients) {
            if (checkReply(sendCommand(connection, "RCPT TO:<" + recipient + ">"), List.of(recipient))) {
                accepted.add(recipient);
            }
        }
        if (accepted.isEmpty() || !checkReply(sendCommand(connection, "DATA"), accepted)) {
            return;
        }
        outcomeWithoutReply = Outcome.UNKNOWN;
        String firstReply = sendCommand(connection, email.format() + ".");
        recordReply(accepted.subList(0, 1), firstReply);
        for (String recipient : accepted.subList(1, accepted.size())) {
            // SMTP's only reply has the EMAILID in the first recipient's mailbox.
            recordReply(List.of(recipient), lmtp ? readReply(connection) : firstReply.replaceFirst(" as M\\w+", ""));
        }
    }

    private String sendCommand(LineConnection connection, String command) throws IOException {
        commandStartNanos = System.nanoTime();
        connection.writeLine(command);
        return readReply(connection);
    }

    /** Returns whether {@code reply} lets the transaction continue, and otherwise records it for {@code affected}. */
    private boolean checkReply(String reply, List<String> affected) {
        boolean positive = reply.startsWith("2") || reply.startsWith("3");
        if (!positive) {
            recordReply(affected, reply);
        }
        return positive;
    }

    private void recordReply(List<String> affected, String reply) {
        Outcome outcome = reply.startsWith("250")
                ? Outcome.ACKNOWLEDGED
                : reply.startsWith("4") ? Outcome.REFUSED : Outcome.BOUNCED;
        recordAttempts(affected, outcome, reply);
    }

    /** A recipient keeps the first outcome that is recorded for it. */
    private void recordAttempts(List<String> affected, Outcome outcome, String reply) {
        Attempt attempt = new Attempt(true, Interval.endNow(commandStartNanos), outcome, reply);
        affected.forEach(recipient -> attemptsByRecipient.putIfAbsent(recipient, attempt));
    }

    private static String readReply(LineConnection connection) throws IOException {
        String line = connection.readLine();
        while (line.startsWith("-", 3)) {
            line = connection.readLine();
        }
        return line;
    }
}
