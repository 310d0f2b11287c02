package org.mailrewind.shard.undo.rescan;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Detects, by the symbols that describe a scan's input, that a rescan did not get the input of the first scan. */
final class ScanComparison {
    private static final String RELAY_COUNT_SYMBOLS = "RCVD_COUNT_\\w+";
    private static final String SENDER_SYMBOLS = "FROM_N?EQ_ENVFROM";

    /** A scan has at most one symbol of each pattern: the number of relays, and whether From is the sender. */
    private static final List<String> EXCLUSIVE_SYMBOLS = List.of(RELAY_COUNT_SYMBOLS, SENDER_SYMBOLS);

    private static final List<String> SIGNATURE_PREFIXES = List.of("R_DKIM_", "ARC_");
    private static final List<String> SIGNATURE_FAILURES =
            List.of("REJECT", "INVALID", "PERMFAIL", "TEMPFAIL", "DNSFAIL");

    /** rspamd compares the Date field with the time of the scan, which a request cannot set. */
    private static final List<String> DATE_SYMBOLS = List.of("DATE_IN_PAST", "DATE_IN_FUTURE");

    private final OriginalEmail email;
    private final FirstScan first;
    private final RspamdReply reply;

    ScanComparison(OriginalEmail email, RspamdReply reply) {
        this.email = email;
        this.first = email.getFirstScan();
        this.reply = reply;
    }

    /** Returns the part of the reply's score that is due to the time since the first scan. */
    double computeDateDrift() {
        double drift = 0;
        for (String symbol : DATE_SYMBOLS) {
            if (!first.scoresBySymbol().containsKey(symbol)
                    || !reply.scoresBySymbol().containsKey(symbol)) {
                drift += reply.scoresBySymbol().getOrDefault(symbol, 0.0)
                        - first.scoresBySymbol().getOrDefault(symbol, 0.0);
            }
        }
        return drift > 0 || isFullScan() ? drift : 0;
    }

    void checkContent() throws UnknownInputException {
        for (String pattern : EXCLUSIVE_SYMBOLS) {
            Set<String> before = selectSymbols(first.scoresBySymbol(), pattern);
            Set<String> after = selectSymbols(reply.scoresBySymbol(), pattern);
            if (!before.isEmpty() && !after.isEmpty() && !before.equals(after)) {
                throw new UnknownInputException(
                        "the rescan found " + after + ", and the first scan another symbol of that kind");
            }
        }
        checkSignatures(
                reply,
                symbol -> first.hasResult() ? first.scoresBySymbol().containsKey(symbol) : email.hasBrokenLine());
        // A reply has only the highest threshold, so the action for another score is known only above that.
        double drift = computeDateDrift();
        if (drift > 0
                ? reply.isSpam() && !(reply.score() - drift >= reply.requiredScore())
                : drift < 0 && first.isSpam() && !reply.isSpam()) {
            throw new UnknownInputException("the age of its Date field can decide the action");
        }
    }

    /** A signature also fails once it has expired, or once its key has left the DNS. */
    static void checkSignatures(RspamdReply reply, Predicate<String> wasInFirstScan) throws UnknownInputException {
        Set<String> symbols = reply.scoresBySymbol().keySet();
        for (String prefix : SIGNATURE_PREFIXES) {
            if (!symbols.contains(prefix + "ALLOW")
                    && SIGNATURE_FAILURES.stream().anyMatch(failure -> symbols.contains(prefix + failure))
                    && wasInFirstScan.test(prefix + "ALLOW")) {
                throw new UnknownInputException("its signature no longer gets " + prefix + "ALLOW");
            }
        }
    }

    /** The MTA can rewrite the envelope sender after the first scan, as by adding a domain. */
    void checkSender(String sender) throws UnknownInputException {
        // One rule inserts the symbols of both patterns, so a scan that ended early has neither.
        if (!selectSymbols(first.scoresBySymbol(), "FROM_(HAS|NO)_DN").isEmpty()
                && selectSymbols(first.scoresBySymbol(), SENDER_SYMBOLS).isEmpty()
                && !selectSymbols(reply.scoresBySymbol(), SENDER_SYMBOLS).isEmpty()) {
            throw new UnknownInputException("the first scan had no valid envelope sender");
        }
        String firstSender = email.findFirstSender();
        if (firstSender.isEmpty()) {
            return;
        }
        if (!normalizeDomain(firstSender).equalsIgnoreCase(normalizeDomain(sender))) {
            throw new UnknownInputException("the first scan had an envelope sender at another domain");
        }
        if (!normalizeLocalPart(firstSender).equalsIgnoreCase(normalizeLocalPart(sender))) {
            throw new UnknownInputException("the first scan had an envelope sender with another local part");
        }
    }

    /** rspamd's rules can see googlemail.com as gmail.com. */
    private static String normalizeDomain(String address) {
        String domain = address.substring(address.lastIndexOf('@') + 1);
        return domain.equalsIgnoreCase("googlemail.com") ? "gmail.com" : domain;
    }

    /** rspamd's rules see a local part without its quoting and its tag, and at Gmail without its dots. */
    private static String normalizeLocalPart(String address) {
        return address.substring(0, Math.max(0, address.lastIndexOf('@'))).replaceAll("\\+.*|[\"\\\\.\\s]", "");
    }

    /** Applies to a transaction with several recipients, of which the rescan knows only this shard's, after aliases. */
    void checkRecipients() throws UnknownInputException {
        if (!first.hasResult() && !first.isSpam() && reply.isSpam() && reply.replacesField("X-Spamd-Result")) {
            throw new UnknownInputException("it has no scan result, as if one of its recipients were exempt");
        }
        boolean wasForged =
                !selectSymbols(first.scoresBySymbol(), "FORGED_RECIPIENTS\\w*").isEmpty();
        boolean isForged =
                !selectSymbols(reply.scoresBySymbol(), "FORGED_RECIPIENTS\\w*").isEmpty();
        if (first.hasResult() && (isForged ? !wasForged && !first.isSpam() : wasForged && isFullScan())) {
            throw new UnknownInputException("only one of the scans found FORGED_RECIPIENTS");
        }
    }

    /**
     * Returns whether the email may have stopped being spam only because the milter replaced an upstream field with its own
     * {@code spam_header}. The only evidence is a symbol that added points to the first result and that the reply lacks.
     */
    boolean mayLackUpstreamFlag() {
        return first.isSpam()
                && !first.spamFieldName().isEmpty()
                && !reply.isSpam()
                && first.hasResult()
                && streamMissingSymbols().findAny().isPresent();
    }

    /** Returns whether {@code flaggedReply}, for the email with that upstream field, has the first scan's cause and verdict. */
    boolean explainsFirstScan(RspamdReply flaggedReply) {
        return flaggedReply.isSpam() && streamMissingSymbols().allMatch(flaggedReply.scoresBySymbol()::containsKey);
    }

    private Stream<String> streamMissingSymbols() {
        return first.scoresBySymbol().entrySet().stream()
                .filter(symbol -> symbol.getValue() > 0)
                .map(Map.Entry::getKey)
                .filter(symbol -> !hasSymbol(symbol) && !DATE_SYMBOLS.contains(symbol));
    }

    /** An allow list or a score above the highest threshold ends a scan early. An absent symbol then says nothing. */
    private boolean isFullScan() {
        return !reply.isSpam()
                && !selectSymbols(reply.scoresBySymbol(), RELAY_COUNT_SYMBOLS).isEmpty();
    }

    private boolean hasSymbol(String symbol) {
        return reply.scoresBySymbol().containsKey(symbol);
    }

    private static Set<String> selectSymbols(Map<String, Double> scoresBySymbol, String pattern) {
        return scoresBySymbol.keySet().stream()
                .filter(Pattern.compile(pattern).asMatchPredicate())
                .collect(Collectors.toSet());
    }
}
