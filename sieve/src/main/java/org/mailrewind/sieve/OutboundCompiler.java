package org.mailrewind.sieve;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.NamedAddress;
import org.mailrewind.sieve.Token.Kind;

/** Compiles the commands that ask for outgoing mail: {@code redirect}, {@code reject} and {@code vacation}. */
final class OutboundCompiler {
    private static final Duration DEFAULT_VACATION_PERIOD = Duration.ofDays(7);
    private static final Duration MAX_VACATION_PERIOD = Duration.ofDays(90);

    private OutboundCompiler() {}

    static Command compileCommand(TokenReader reader, Token name) throws SieveSyntaxException {
        reader.getDialect().checkMaySendMail(name);
        if (name.text().equals("redirect")) {
            Token tag = reader.peek();
            boolean isCopy = reader.accept(Kind.TAG, ":copy");
            if (isCopy) {
                reader.checkExtension(tag, "copy");
            }
            return new Command.SendMail(
                    reader.readArgument(
                            "an address in quotes", text -> new OutboundAction.Redirect(parseAddress(text))),
                    isCopy);
        }
        if (name.text().equals("vacation")) {
            // RFC 6131 section 2: vacation-seconds implies vacation.
            reader.checkExtension(name, reader.hasExtension("vacation-seconds") ? "vacation-seconds" : "vacation");
            return new Command.SendMail(compileVacation(reader), true);
        }
        reader.checkExtension(name, name.text());
        boolean isDeliveryFailure = name.text().equals("ereject");
        return new Command.SendMail(
                reader.readArgument(
                        "a reason in quotes", reason -> new OutboundAction.Reject(reason, isDeliveryFailure)),
                false);
    }

    private static Function<Evaluation, OutboundAction> compileVacation(TokenReader reader)
            throws SieveSyntaxException {
        VacationArguments arguments = new VacationArguments(reader);
        Set<String> tags = new HashSet<>();
        while (reader.peek().kind() == Kind.TAG) {
            Token tag = reader.read(Kind.TAG, "a tag");
            if (!tags.add(tag.text()) || tags.containsAll(List.of(":days", ":seconds"))) {
                throw tag.createError("'vacation' takes each tag once, and only one of :days and :seconds");
            }
            arguments.readOption(tag);
        }
        return arguments.readReason(tags.contains(":mime"));
    }

    /** Returns the address of an RFC 5228 2.4.2.3 mailbox, with its domain in lower case. */
    private static String parseAddress(String mailbox) {
        NamedAddress parsed = NamedAddress.parseMailbox(mailbox);
        if (parsed == null) {
            throw new IllegalArgumentException("expected one address such as \"user@example.org\", found "
                    + new Token(Kind.STRING, mailbox, 0, 0).describe());
        }
        return parsed.address();
    }

    /** The arguments of one {@code vacation} command (RFC 5230 section 4), with their defaults. */
    private static final class VacationArguments {
        private final TokenReader reader;

        /** The strings that identify a reply without {@code :handle}, before their variables are expanded. */
        private final Map<String, String> handleParts = new TreeMap<>();

        private Duration period = DEFAULT_VACATION_PERIOD;
        private Function<Evaluation, String> subject = _ -> "";
        private Function<Evaluation, String> from = _ -> "";
        private Function<Evaluation, List<String>> addresses = _ -> List.of();
        private @Nullable Function<Evaluation, String> handle;

        VacationArguments(TokenReader reader) {
            this.reader = reader;
        }

        void readOption(Token tag) throws SieveSyntaxException {
            switch (tag.text()) {
                case ":days" -> period = Duration.ofDays(Math.clamp(readNumber(), 1L, MAX_VACATION_PERIOD.toDays()));
                case ":seconds" -> {
                    reader.checkExtension(tag, "vacation-seconds");
                    period = Duration.ofSeconds(Math.min(readNumber(), MAX_VACATION_PERIOD.toSeconds()));
                }
                case ":subject" -> subject = readHandlePart("subject", text -> text.replaceAll("\\p{Cc}+", " "));
                case ":from" -> from = readHandlePart("sender", VacationArguments::validateSender);
                case ":addresses" ->
                    addresses = reader.bindParser(
                            reader.readStringList("an address in quotes"), VacationArguments::parseAddresses);
                case ":handle" -> handle = reader.readArgument("a handle in quotes", text -> text);
                case ":mime" -> handleParts.put("mime", "");
                default -> throw tag.createError("'vacation' does not take " + tag.describe());
            }
        }

        /** The result does not refer to this object, whose reader holds the script's source. */
        Function<Evaluation, OutboundAction> readReason(boolean isMime) throws SieveSyntaxException {
            Function<Evaluation, String> reason = readHandlePart("reply", text -> text);
            String defaultHandle = handleParts.toString();
            return new CompiledVacation(
                    reason, isMime, subject, from, addresses, period, handle == null ? _ -> defaultHandle : handle);
        }

        private long readNumber() throws SieveSyntaxException {
            return Long.parseLong(reader.read(Kind.NUMBER, "a number").text());
        }

        private Function<Evaluation, String> readHandlePart(String name, Function<String, String> parser)
                throws SieveSyntaxException {
            String text = reader.peek().text();
            handleParts.put(name, text.length() + ":" + text);
            return reader.readArgument("a " + name + " in quotes", parser);
        }

        private static String validateSender(String mailbox) {
            if (!mailbox.isBlank()) {
                var _ = parseAddress(mailbox);
            }
            return mailbox.strip();
        }

        private static List<String> parseAddresses(List<String> mailboxes) {
            return mailboxes.stream()
                    .filter(mailbox -> !mailbox.isBlank())
                    .map(OutboundCompiler::parseAddress)
                    .toList();
        }
    }

    private record CompiledVacation(
            Function<Evaluation, String> reason,
            boolean isMime,
            Function<Evaluation, String> subject,
            Function<Evaluation, String> from,
            Function<Evaluation, List<String>> addresses,
            Duration period,
            Function<Evaluation, String> handle)
            implements Function<Evaluation, OutboundAction> {
        @Override
        public OutboundAction apply(Evaluation evaluation) {
            String subjectText = subject.apply(evaluation);
            String fromText = from.apply(evaluation);
            return new OutboundAction.Vacation(
                    reason.apply(evaluation),
                    isMime,
                    subjectText.isBlank() ? null : subjectText,
                    fromText.isEmpty() ? null : fromText,
                    addresses.apply(evaluation),
                    period,
                    handle.apply(evaluation));
        }
    }
}
