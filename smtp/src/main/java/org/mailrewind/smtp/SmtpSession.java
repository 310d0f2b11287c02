package org.mailrewind.smtp;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.mailrewind.security.Connection;
import org.mailrewind.smtp.RecipientResolver.Deferral;
import org.mailrewind.smtp.RecipientResolver.Recipient;
import org.mailrewind.smtp.RecipientResolver.Refusal;
import org.mailrewind.smtp.RecipientResolver.Resolution;

/** The commands of one SMTP (RFC 5321) or LMTP (RFC 2033) connection. Runs on the channel's event loop. */
final class SmtpSession {
    static final int MAX_RECIPIENT_COUNT = 1000;

    private static final int MAX_CONCURRENT_RECIPIENT_CHECKS = 128;
    private static final Refusal TOO_MANY_RECIPIENTS = new Refusal(
            new Reply(452, "4.5.3 At most " + MAX_RECIPIENT_COUNT + " recipients; send the rest in a new transaction"));
    private static final Refusal NO_MEMORY_FOR_RECIPIENT =
            new Refusal(new Reply(452, "4.5.3 No memory for further recipients; send the rest in a new transaction"));
    private static final int MAX_CLIENT_NAME_LENGTH = 255;
    private static final Pattern UNSAFE_NAME_CHARACTER = Pattern.compile("[^A-Za-z0-9._:\\[\\]-]");
    private static final Pattern SIZE_VALUE = Pattern.compile("[0-9]{1,20}");
    private static final Pattern CHUNK_ARGUMENT = Pattern.compile("([0-9]{1,18})( +LAST)?", Pattern.CASE_INSENSITIVE);

    private final ServerContext server;
    private final Connection connection;
    private final SmtpHandler handler;

    /** The argument of the greeting command, safe to put in a header. */
    private @Nullable String clientName;

    private @Nullable MailTransaction transaction;

    SmtpSession(ServerContext server, Connection connection, SmtpHandler handler) {
        this.server = server;
        this.connection = connection;
        this.handler = handler;
    }

    void sendGreeting() {
        handler.send(new Reply(220, server.options().hostName() + (isLmtp() ? " LMTP" : " ESMTP") + " Mailrewind"));
    }

    void executeCommand(String line) {
        String[] nameAndArgument = line.split(" ", 2);
        String name = nameAndArgument[0].toUpperCase(Locale.ROOT);
        String argument = nameAndArgument.length == 2 ? nameAndArgument[1].strip() : "";
        try {
            switch (name) {
                case "EHLO", "HELO", "LHLO" -> handleHello(name, argument);
                case "STARTTLS" -> handleStartTls(argument);
                case "MAIL" -> handleMail(argument);
                case "RCPT" -> handleRecipients(argument);
                case "DATA" -> handleData(argument);
                case "BDAT" -> handleChunk(argument);
                case "RSET" -> {
                    resetTransaction();
                    handler.send(Reply.OK);
                }
                case "NOOP" -> handler.send(Reply.OK);
                case "VRFY" -> handler.send(Reply.CANNOT_VERIFY);
                case "QUIT" -> handler.closeAfter(Reply.GOODBYE);
                case "AUTH", "EXPN", "ETRN", "HELP" -> handler.send(new Reply(502, "5.5.1 Command not implemented"));
                default -> handler.send(new Reply(500, "5.5.2 Unknown command"));
            }
        } catch (CommandException e) {
            handler.send(e.getReply());
        }
    }

    void resetTransaction() {
        if (transaction != null) {
            transaction.close();
            transaction = null;
        }
    }

    private void handleHello(String name, String argument) throws CommandException {
        if (isLmtp() != name.equals("LHLO")) {
            throw new CommandException(
                    new Reply(500, "5.5.1 This is an " + server.dialect() + " server; send " + getHelloCommand()));
        }
        if (argument.isEmpty() || argument.length() > MAX_CLIENT_NAME_LENGTH) {
            throw new CommandException(Reply.createSyntaxError("Expected " + name + " and the client's host name"));
        }
        resetTransaction();
        clientName = UNSAFE_NAME_CHARACTER.matcher(argument).replaceAll("_");
        String extensions = "\nPIPELINING\nSIZE " + server.options().maxEmailBytes()
                + (connection.canStartTls() ? "\nSTARTTLS" : "")
                + "\n8BITMIME\nENHANCEDSTATUSCODES\nSMTPUTF8\nCHUNKING";
        handler.send(new Reply(250, server.options().hostName() + (name.equals("HELO") ? "" : extensions)));
    }

    private void handleStartTls(String argument) throws CommandException {
        if (!argument.isEmpty()) {
            throw new CommandException(Reply.createSyntaxError("STARTTLS takes no argument"));
        }
        if (!connection.canStartTls()) {
            throw new CommandException(
                    connection.isEncrypted()
                            ? Reply.createSequenceError("TLS is already active")
                            : new Reply(502, "5.5.1 TLS is not configured on this listener"));
        }
        resetTransaction();
        clientName = null;
        handler.startTls();
    }

    private void handleMail(String argument) throws CommandException {
        getClientName();
        if (transaction != null) {
            throw new CommandException(Reply.createSequenceError("A transaction is open; send RSET first"));
        }
        PathArgument sender = PathArgument.parse(argument, "FROM:");
        long sizeBytes = 0;
        for (Map.Entry<String, String> parameter : sender.parameters().entrySet()) {
            String value = parameter.getValue();
            switch (parameter.getKey()) {
                case "SIZE" -> sizeBytes = parseSize(value);
                case "BODY" -> checkParameter(value.equals("7BIT") || value.equals("8BITMIME"));
                case "SMTPUTF8" -> checkParameter(value.isEmpty());
                default -> checkParameter(false);
            }
        }
        transaction = new MailTransaction(server, connection.getClientAddress(), sender, sizeBytes);
        handler.send(Reply.SENDER_OK);
    }

    private long parseSize(String value) throws CommandException {
        if (!SIZE_VALUE.matcher(value).matches()) {
            throw new CommandException(Reply.createSyntaxError("SIZE must be a number of bytes"));
        }
        // RFC 1870 allows 20 digits, which can overflow a long.
        double sizeBytes = Double.parseDouble(value);
        if (sizeBytes > server.options().maxEmailBytes()) {
            throw new CommandException(Reply.createSizeError(server.options().maxEmailBytes()));
        }
        return (long) sizeBytes;
    }

    private static void checkParameter(boolean isSupported) throws CommandException {
        if (!isSupported) {
            throw new CommandException(new Reply(
                    555, "5.5.4 The only parameters are SIZE, BODY=7BIT, BODY=8BITMIME and SMTPUTF8, on MAIL"));
        }
    }

    /** Checks this RCPT concurrently with those that are pipelined directly after it. */
    private void handleRecipients(String firstArgument) throws CommandException {
        MailTransaction current = getTransaction();
        checkNotChunked(current);
        // Even if every check succeeds, the transaction stays within MAX_RECIPIENT_COUNT.
        int maxCheckCount = Math.min(
                MAX_CONCURRENT_RECIPIENT_CHECKS,
                MAX_RECIPIENT_COUNT - current.getRecipients().size());
        List<CompletableFuture<Resolution>> checks = new ArrayList<>();
        String argument = firstArgument;
        while (argument != null) {
            checks.add(checkRecipient(current, argument));
            argument = checks.size() < maxCheckCount ? handler.pollCommandArgument("RCPT") : null;
        }
        handler.await(
                CompletableFuture.allOf(checks.toArray(CompletableFuture[]::new)),
                _ -> checks.forEach(check -> answerRecipient(current, check.join())));
    }

    private CompletableFuture<Resolution> checkRecipient(MailTransaction current, String argument) {
        try {
            PathArgument path = PathArgument.parse(argument, "TO:");
            checkParameter(path.parameters().isEmpty());
            if (current.getRecipients().size() == MAX_RECIPIENT_COUNT) {
                return CompletableFuture.completedFuture(TOO_MANY_RECIPIENTS);
            }
            return RecipientResolver.resolve(
                    server.client(),
                    server.options().hostName(),
                    path.address(),
                    current.createCheck(path.address()).build());
        } catch (CommandException e) {
            return CompletableFuture.completedFuture(new Refusal(e.getReply()));
        }
    }

    private void answerRecipient(MailTransaction current, Resolution resolution) {
        switch (resolution) {
            case Recipient recipient
            when !handler.tryAdmitEmail(recipient.getMailboxId()) ->
                answerRecipient(current, new Refusal(Reply.UNAVAILABLE));
            case Recipient recipient -> {
                if (current.tryAddRecipient(recipient)) {
                    handler.send(Reply.RECIPIENT_OK);
                } else {
                    answerRecipient(current, NO_MEMORY_FOR_RECIPIENT);
                }
            }
            case Deferral deferral -> {
                current.addDeferredRecipient(deferral.recipient());
                handler.send(deferral.reply());
            }
            case Refusal refusal -> {
                if (refusal.reply().equals(Reply.UNAVAILABLE) || refusal.equals(NO_MEMORY_FOR_RECIPIENT)) {
                    server.metrics().recordDelivery(DeliveryOutcome.NOT_STORED, 0);
                }
                current.recordRecipientRefusal(refusal.reply());
                handler.send(refusal.reply());
            }
        }
    }

    private void handleData(String argument) throws CommandException {
        if (!argument.isEmpty()) {
            throw new CommandException(Reply.createSyntaxError("DATA takes no argument"));
        }
        MailTransaction current = getTransactionWithRecipients();
        checkNotChunked(current);
        String name = getClientName();
        handler.send(Reply.START_DATA);
        handler.readContent(
                new DataReader(current::appendContent, current::restoreDots),
                current::flushContent,
                () -> finishTransaction(current, name));
    }

    private void handleChunk(String argument) {
        Matcher chunk = CHUNK_ARGUMENT.matcher(argument);
        if (!chunk.matches()) {
            // Without the size, the chunk's bytes would be read as commands.
            handler.closeAfter(Reply.createSyntaxError("Expected BDAT size [LAST]; closing the connection"));
            return;
        }
        long sizeBytes = Long.parseLong(chunk.group(1));
        boolean isLast = chunk.group(2) != null;
        try {
            MailTransaction current = getTransactionWithRecipients();
            String name = getClientName();
            current.markChunked();
            handler.readContent(new ChunkReader(sizeBytes, current::appendContent), current::flushContent, () -> {
                if (isLast) {
                    finishTransaction(current, name);
                } else {
                    // A refusal stays with the transaction, so the chunks pipelined after this one get the same reply.
                    handler.send(current.getRefusal() == null ? Reply.OK : current.getRefusal());
                }
            });
        } catch (CommandException e) {
            // A refused chunk is still consumed (RFC 3030 section 2).
            handler.readContent(
                    new ChunkReader(sizeBytes, _ -> {}),
                    () -> CompletableFuture.completedFuture(null),
                    () -> handler.send(e.getReply()));
        }
    }

    private void finishTransaction(MailTransaction current, String name) {
        handler.runAfter(current.finishContent(), () -> answerContent(current, name));
    }

    private void answerContent(MailTransaction current, String name) {
        Reply refusal = current.getRefusal();
        if (refusal != null) {
            refuseContent(current, refusal);
            return;
        }
        CompletableFuture<?> turn =
                handler.requestDeliveryTurn(current.getEmail().content().remaining());
        if (turn == null) {
            refuseContent(current, Reply.UNAVAILABLE);
        } else {
            handler.runAfter(turn, () -> deliverContent(current, name));
        }
    }

    private void refuseContent(MailTransaction current, Reply refusal) {
        if (refusal.equals(Reply.NO_SPOOL_SPACE) || refusal.equals(Reply.UNAVAILABLE)) {
            current.getRecipients().forEach(_ -> server.metrics().recordDelivery(DeliveryOutcome.NOT_STORED, 0));
        }
        int replyCount = isLmtp() ? current.getRecipients().size() : 1;
        resetTransaction();
        for (int index = 0; index < replyCount; index++) {
            handler.send(refusal);
        }
    }

    private void deliverContent(MailTransaction current, String name) {
        CompletableFuture<Delivery.Result> delivery =
                new Delivery(server, connection, name, current, handler::isInputExhausted).run();
        // From here the delivery owns the spool, which must outlive the connection if that closes first.
        transaction = null;
        handler.await(delivery.whenComplete((_, _) -> current.close()), result -> {
            result.replies().forEach(handler::send);
            handler.flushReplies();
            if (result.closeConnection()) {
                handler.close();
            }
        });
    }

    private String getClientName() throws CommandException {
        if (clientName == null) {
            throw new CommandException(Reply.createSequenceError("Send " + getHelloCommand() + " first"));
        }
        return clientName;
    }

    private MailTransaction getTransaction() throws CommandException {
        if (transaction == null) {
            throw new CommandException(Reply.createSequenceError("Send MAIL first"));
        }
        return transaction;
    }

    private MailTransaction getTransactionWithRecipients() throws CommandException {
        MailTransaction current = getTransaction();
        if (current.getRecipients().isEmpty()) {
            // A pipelining client may act on this reply alone, so it must not turn a deferral into a bounce.
            throw new CommandException(
                    current.hasDeferredRecipient()
                            ? new Reply(451, "4.5.1 No recipient has been accepted; try again later")
                            : Reply.createSequenceError("No recipient has been accepted"));
        }
        return current;
    }

    private static void checkNotChunked(MailTransaction current) throws CommandException {
        if (current.isChunked()) {
            throw new CommandException(Reply.createSequenceError("After BDAT, send another BDAT or RSET"));
        }
    }

    private boolean isLmtp() {
        return server.dialect() == SmtpDialect.LMTP;
    }

    private String getHelloCommand() {
        return isLmtp() ? "LHLO" : "EHLO";
    }
}
