package org.mailrewind.cli.output;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Formats JSON values for a terminal. Subjects, folder names and addresses cannot inject control sequences. */
public final class Text {
    static final String EMPTY_TABLE = "(none)\n";

    private Text() {}

    /** Replaces control and bidirectional formatting characters, line breaks included, by visible escapes. */
    public static String escapeText(String text) {
        StringBuilder escaped = new StringBuilder();
        text.codePoints().forEach(codePoint -> {
            if (Character.isISOControl(codePoint)
                    || (codePoint >= 0x2028 && codePoint <= 0x202e)
                    || (codePoint >= 0x2066 && codePoint <= 0x2069)) {
                escaped.append(String.format(Locale.ROOT, "\\u%04x", codePoint));
            } else {
                escaped.appendCodePoint(codePoint);
            }
        });
        return escaped.toString();
    }

    /** Like {@link #escapeText}, but keeps line breaks and expands tabs. */
    public static String escapeLines(String text) {
        return text.replace("\t", "    ").lines().map(Text::escapeText).collect(Collectors.joining("\n"));
    }

    /** Like {@link #escapeLines}, but keeps tabs and a final line break, so that the output is an equivalent script. */
    public static String escapeScript(String source) {
        return Pattern.compile("[^\\n\\t]+")
                .matcher(source.replaceAll("\\r\\n?", "\n"))
                .replaceAll(match -> Matcher.quoteReplacement(escapeText(match.group())));
    }

    public static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    /** Formats a count with its noun: {@code 1 message}, {@code 1,200 messages}. */
    public static String formatCount(long count, String singular) {
        String suffix = singular.endsWith("x") ? "es" : "s";
        return formatCount(count) + " " + singular + (count == 1 ? "" : suffix);
    }

    public static String formatSeconds(double seconds) {
        long whole = Math.round(seconds);
        return whole < 60
                ? String.format(Locale.ROOT, "%.1f s", seconds)
                : String.format(Locale.ROOT, "%d min %02d s", whole / 60, whole % 60);
    }

    /** Formats any value on one line. An absent or empty value is a dash. */
    public static String formatValue(JsonNode value) {
        String text;
        if (value.isContainerNode()) {
            text = value.valueStream()
                    .filter(item -> !item.isContainerNode() || !item.isEmpty())
                    .map(Text::formatValue)
                    .collect(Collectors.joining(value.isArray() ? ", " : " "));
        } else if (value.isBoolean()) {
            text = value.asBoolean() ? "yes" : "no";
        } else {
            text = escapeText(value.asText(""));
        }
        return text.isEmpty() ? "-" : text;
    }

    /** Formats the named fields of each object in {@code rows} as aligned columns. */
    public static String formatTable(JsonNode rows, String... fields) {
        return rows.isEmpty() ? EMPTY_TABLE : alignColumns(Table.listCells(rows, true, fields), new int[fields.length]);
    }

    /** Formats the named fields of one object as {@code name: value} lines, and omits those that are absent or empty. */
    public static String formatFields(JsonNode object, String... fields) {
        List<List<String>> lines = new ArrayList<>();
        for (String field : fields) {
            String value = formatValue(object.path(field));
            if (!value.equals("-")) {
                lines.add(List.of(field.replace('_', ' ') + ":", value));
            }
        }
        return lines.isEmpty() ? "" : alignColumns(lines, new int[2]);
    }

    /** Formats a titled table, or nothing if it has no rows. */
    public static String formatSection(String title, JsonNode rows, String... fields) {
        return rows.isEmpty() ? "" : "\n" + escapeText(title) + "\n" + formatTable(rows, fields);
    }

    /** Returns one line for each of {@code items} below {@code title}, or nothing if there is no item. */
    public static String formatList(String title, JsonNode items) {
        return items.isEmpty()
                ? ""
                : items.valueStream()
                        .map(item -> "- " + formatValue(item) + "\n")
                        .collect(Collectors.joining("", "\n" + title + "\n", ""));
    }

    static void widenColumns(List<List<String>> lines, int[] widths) {
        for (List<String> cells : lines) {
            for (int column = 0; column < widths.length; column++) {
                widths[column] = Math.max(widths[column], cells.get(column).length());
            }
        }
    }

    /** Raises {@code widths} to fit {@code lines}, and pads the cells to them. */
    static String alignColumns(List<List<String>> lines, int[] widths) {
        widenColumns(lines, widths);
        StringBuilder text = new StringBuilder();
        for (List<String> cells : lines) {
            for (int column = 0; column < widths.length - 1; column++) {
                text.append(cells.get(column))
                        .repeat(' ', widths[column] - cells.get(column).length() + 2);
            }
            text.append(cells.getLast()).append('\n');
        }
        return text.toString();
    }
}
