package org.mailrewind.shard.undo.rescan;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderCursor;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.mime.ScanRecordField;

/**
 * What the header of a stored email records of the scan at its delivery.
 *
 * @param action the value of {@code X-Rspamd-Action}; empty if the field is absent
 * @param score the total as {@code X-Spamd-Result} prints it; empty if the field is absent
 * @param sender the envelope sender, which the result shows only if From differs; otherwise empty
 * @param spamFieldName the name of the field with which the milter marked the email as spam; empty if there is none
 * @param hasAmbiguousSpamField whether the last field can be either the sender's or the milter's {@code spam_header}
 */
record FirstScan(
        String action,
        String score,
        Map<String, Double> scoresBySymbol,
        String sender,
        String spamFieldName,
        String spamFieldValue,
        boolean hasAmbiguousSpamField) {
    static final String DEFAULT_SPAM_FIELD = "X-Spam";

    /** rspamd's symbol for a field with which an upstream scanner marked the email as spam. */
    static final String UPSTREAM_FLAG_SYMBOL = "SPAM_FLAG";

    private static final int MAX_RESULT_LENGTH = 64 * 1024;
    private static final String NUMBER = "(-?\\d{1,9}\\.\\d\\d)";
    private static final Pattern RSPAMD_NAME = Pattern.compile("X-(Spamd|Rspamd)-.*", Pattern.CASE_INSENSITIVE);
    private static final Pattern SCORE = Pattern.compile("\\[" + NUMBER + "\\s");
    private static final Pattern SYMBOL = Pattern.compile(";\\s*(\\w+)\\(" + NUMBER + "\\)");
    private static final Pattern SENDER =
            Pattern.compile(";\\s*FROM_NEQ_ENVFROM\\([\\d.-]+\\)\\[(?:[^\\]@]{0,300}@)?[^,\\]@]{0,300},"
                    + "\\s{0,20}([^\\]]{0,300}@[\\w.-]{1,255})]");
    private static final Pattern RSPAMD_STATUS = Pattern.compile("(?:Yes|No),\\s+score=" + NUMBER);
    private static final Pattern FLAG_NAME = Pattern.compile("X-Spam(-Flag|-Status)?", Pattern.CASE_INSENSITIVE);
    private static final Pattern FLAG_VALUE = Pattern.compile("yes|true", Pattern.CASE_INSENSITIVE);

    static FirstScan parse(HeaderBlock header) {
        String action = "";
        String result = "";
        HeaderField defaultSpamField = null;
        HeaderField lastField = null;
        HeaderField appendedField = null;
        for (HeaderCursor cursor = header.openCursor(); cursor.advance(); ) {
            HeaderField field = cursor.getField();
            if (field.hasName("X-Rspamd-Action")) {
                action = field.getValue();
            } else if (field.hasName("X-Spamd-Result")) {
                result = field.getValue();
            } else if (field.hasName(DEFAULT_SPAM_FIELD) && isSpamFlag(field)) {
                defaultSpamField = field;
            } else if (isYes(field)
                    && lastField != null
                    && (action.isEmpty() ? hasRspamdName(lastField) : action.equals(RspamdReply.ADD_HEADER))) {
                // The milter appends its spam_header, whose name no reply shows, after the scanner's other fields.
                appendedField = field;
            }
            lastField = field;
        }
        HeaderField spamField = defaultSpamField != null ? defaultSpamField : appendedField;
        Matcher total = SCORE.matcher(result);
        String score = total.find() ? total.group(1) : "";
        Matcher sender = SENDER.matcher(result).region(0, Math.min(result.length(), MAX_RESULT_LENGTH));
        return new FirstScan(
                action,
                score,
                parseSymbols(result),
                sender.find() ? sender.group(1) : "",
                spamField == null ? "" : spamField.getName(),
                spamField == null ? "" : spamField.getValue(),
                action.isEmpty() && score.isEmpty() && spamField == null && lastField != null && isYes(lastField));
    }

    boolean hasResult() {
        return !score.isEmpty();
    }

    boolean isSpam() {
        return action.isEmpty() ? !spamFieldName.isEmpty() : RspamdReply.SPAM_ACTIONS.contains(action);
    }

    /** Returns whether the header shows that the first scan added {@code field}. A reply can name further fields. */
    boolean isOwnField(HeaderField field) {
        if (hasRspamdName(field)
                || field.hasName(ScanRecordField.NAME)
                || field.hasName(DEFAULT_SPAM_FIELD)
                || field.hasName(spamFieldName)) {
            return true;
        }
        if (!hasResult()) {
            return false;
        }
        if (field.hasName("X-Spam-Status")) {
            Matcher status = RSPAMD_STATUS.matcher(field.getValue());
            return status.matches() && score.equals(status.group(1));
        }
        return field.hasName("X-Spam-Level") && field.unfoldValue().getLength() == (int) Double.parseDouble(score);
    }

    /** Returns whether {@code field} triggers {@link #UPSTREAM_FLAG_SYMBOL}. */
    static boolean isSpamFlag(HeaderField field) {
        return FLAG_NAME.matcher(field.getName()).matches()
                && FLAG_VALUE.matcher(field.getValue()).lookingAt();
    }

    private static boolean hasRspamdName(HeaderField field) {
        return RSPAMD_NAME.matcher(field.getName()).matches();
    }

    private static boolean isYes(HeaderField field) {
        return field.unfoldValue().getLength() == 3 && field.getValue().equals("Yes");
    }

    private static Map<String, Double> parseSymbols(String result) {
        Map<String, Double> scoresBySymbol = new HashMap<>();
        SYMBOL.matcher(result)
                .region(0, Math.min(result.length(), MAX_RESULT_LENGTH))
                .results()
                .forEach(symbol -> scoresBySymbol.putIfAbsent(symbol.group(1), Double.valueOf(symbol.group(2))));
        return scoresBySymbol;
    }
}
