package org.mailrewind.security;

import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Interprets the {@code key[=value]} settings at the end of a passwd-file line. Any setting might restrict the account,
 * so one that is neither applied nor known to be irrelevant is an error.
 */
final class PasswdExtraFields {
    /** uid, gid, gecos, home and shell. */
    private static final int SYSTEM_COLUMN_COUNT = 5;

    /** Recognizes the settings of a line that has too few colons. A shell such as /sbin/nologin does not match. */
    private static final Pattern MISPLACED_SETTINGS =
            Pattern.compile("(?i)(?:^|\\s)(?:nologin|allow_(?:real_)?nets|userdb_|quota[_=])");

    /** These describe Dovecot's own storage and processes. */
    private static final Pattern IRRELEVANT_KEY = Pattern.compile("uid|gid|home|chroot|nice|nodelay|system_groups_user"
            + "|mail|mail_(?:location|home|path|driver|inbox_path|index_path|uid|gid|plugins|debug|crypt_.*)"
            + "|(?:namespace|sieve|zlib|fts|quota_warning|quota_grace).*|");

    private static final Pattern QUOTA_RULE = Pattern.compile("\\*:(storage|bytes)=([^:]*)(?::messages=0)?");
    private static final Pattern SIZE = Pattern.compile("(\\d{1,19})(?:(b)|([kmgt])(?:i?b)?)?");

    private PasswdExtraFields() {}

    /**
     * Returns the quota in bytes, where 0 is unlimited, or nothing if the line sets none.
     *
     * @param columns the colon-separated columns after the password
     * @throws IllegalArgumentException for a setting that cannot be applied
     */
    static OptionalLong parseQuota(List<String> columns) {
        int start = 0;
        while (start < Math.min(columns.size(), SYSTEM_COLUMN_COUNT)
                && !MISPLACED_SETTINGS.matcher(columns.get(start)).find()) {
            start++;
        }
        String settings = String.join(":", columns.subList(start, columns.size()))
                .replaceAll("^:+|:+$", "")
                .toLowerCase(Locale.ROOT);
        OptionalLong quotaBytes = OptionalLong.empty();
        for (String setting : settings.split("\\s+", -1)) {
            String[] parts = setting.split("=", 2);
            String key = parts[0].replaceFirst("^userdb_", "");
            String value = parts.length == 2 ? parts[1] : "";
            if (key.matches("quota_rule\\d*")) {
                quotaBytes = OptionalLong.of(parseQuotaRule(value));
            } else if (key.equals("quota_storage_size")) {
                quotaBytes = OptionalLong.of(parseSize(value, 0));
            } else if (!IRRELEVANT_KEY.matcher(key).matches()) {
                throw new IllegalArgumentException(
                        "the field '" + parts[0]
                                + "' is not supported, so the mailbox would not be restricted by it; remove the field or the line");
            }
        }
        return quotaBytes;
    }

    private static long parseQuotaRule(String rule) {
        Matcher matcher = QUOTA_RULE.matcher(rule);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("the quota rule '" + rule
                    + "' is not supported; a quota limits only the size of the whole mailbox, as in *:storage=1G");
        }
        // Without a unit, Dovecot reads `storage` in KiB.
        return parseSize(matcher.group(2), matcher.group(1).equals("storage") ? 1 : 0);
    }

    /** Dovecot's units are all powers of 1024. A bare number is multiplied by 1024 to the {@code defaultExponent}. */
    private static long parseSize(String text, int defaultExponent) {
        Matcher size = SIZE.matcher(text);
        if (size.matches()) {
            String unit = size.group(2) != null ? size.group(2) : size.group(3);
            int exponent = unit == null ? defaultExponent : "bkmgt".indexOf(unit);
            BigInteger bytes = new BigInteger(size.group(1)).shiftLeft(10 * exponent);
            if (bytes.bitLength() < Long.SIZE) {
                return bytes.longValue();
            }
        }
        throw new IllegalArgumentException("the quota '" + text + "' is not a size; write it like 500M or 10G");
    }
}
