package org.mailrewind.server.config;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A size written as {@code 512MiB} or {@code 512M} (powers of 1024), {@code 2GB} (powers of 1000) or in bytes. */
public record ByteSize(long bytes) {
    private static final String PREFIXES = "KMGTP";
    private static final Pattern SYNTAX = Pattern.compile("(\\d{1,18}(?:\\.\\d{1,9})?) *(?:([KMGTP])(IB|B)?|B)?");

    public static ByteSize parse(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip().toUpperCase(Locale.ROOT));
        if (matcher.matches()) {
            int exponent = matcher.group(2) == null ? 0 : PREFIXES.indexOf(matcher.group(2)) + 1;
            BigDecimal unit = BigDecimal.valueOf("B".equals(matcher.group(3)) ? 1000 : 1024)
                    .pow(exponent);
            BigDecimal bytes = new BigDecimal(matcher.group(1)).multiply(unit);
            if (bytes.toBigInteger().bitLength() < Long.SIZE) {
                return new ByteSize(bytes.longValue());
            }
        }
        throw new IllegalArgumentException("'" + text + "' is not a size; write it like 512MiB or 2GB");
    }

    void requirePositive(String key) {
        if (bytes == 0) {
            throw new InvalidSettingException(key, "the size must be above 0");
        }
    }

    @Override
    public String toString() {
        int exponent = (63 - Long.numberOfLeadingZeros(bytes | 1)) / 10;
        return exponent == 0 || exponent > PREFIXES.length()
                ? bytes + " B"
                : String.format(
                        Locale.ROOT, "%.1f %siB", bytes / Math.pow(1024, exponent), PREFIXES.charAt(exponent - 1));
    }
}
