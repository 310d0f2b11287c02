package org.mailrewind.cli.output;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Formats a table in parts. A column is as wide as its widest cell so far. */
public final class Table {
    private final List<String> fields;
    private final int[] widths;
    private boolean started;

    public Table(String... fields) {
        this.fields = List.of(fields);
        this.widths = new int[fields.length];
    }

    /** Formats the fields of each object in {@code rows}. The first row is preceded by the column titles. */
    public String formatRows(JsonNode rows) {
        List<List<String>> lines = new ArrayList<>();
        if (!started && !rows.isEmpty()) {
            started = true;
            lines.add(fields.stream()
                    .map(field -> field.replace('_', ' ').toUpperCase(Locale.ROOT))
                    .toList());
        }
        for (JsonNode row : rows) {
            lines.add(fields.stream()
                    .map(field -> Text.formatValue(row.path(field)))
                    .toList());
        }
        return Text.alignColumns(lines, widths);
    }

    /** Returns the text that follows the last row. */
    public String formatEnd() {
        return started ? "" : "(none)\n";
    }
}
