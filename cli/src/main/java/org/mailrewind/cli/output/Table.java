package org.mailrewind.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** A table of any length, in constant memory. Its rows wait in a temporary file until the column widths are known. */
public final class Table implements AutoCloseable {
    /** {@link Text#formatValue} escapes control characters. */
    private static final String CELL_SEPARATOR = "\0";

    private final String[] fields;
    private final int[] widths;
    private final Path file = Files.createTempFile("mailrewind-", ".txt");
    private boolean hasRows;

    public Table(String... fields) throws IOException {
        this.fields = fields;
        this.widths = new int[fields.length];
        file.toFile().deleteOnExit();
    }

    /** Returns the {@code fields} of each object in {@code rows}, after the column titles if {@code includeTitles}. */
    static List<List<String>> listCells(JsonNode rows, boolean includeTitles, String... fields) {
        List<List<String>> lines = new ArrayList<>();
        if (includeTitles) {
            lines.add(Stream.of(fields)
                    .map(field -> field.replace('_', ' ').toUpperCase(Locale.ROOT))
                    .toList());
        }
        for (JsonNode row : rows) {
            lines.add(Stream.of(fields)
                    .map(field -> Text.formatValue(row.path(field)))
                    .toList());
        }
        return lines;
    }

    public void addRows(JsonNode rows) throws IOException {
        if (rows.isEmpty()) {
            return;
        }
        List<List<String>> lines = listCells(rows, !hasRows, fields);
        hasRows = true;
        Text.widenColumns(lines, widths);
        StringBuilder text = new StringBuilder();
        lines.forEach(cells -> text.append(String.join(CELL_SEPARATOR, cells)).append('\n'));
        Files.write(file, text.toString().getBytes(UTF_8), StandardOpenOption.APPEND);
    }

    /** Prints the rows that wait. Later rows can widen the columns. */
    public void flushRows(PrintWriter output) throws IOException {
        try (Stream<String> lines = Files.lines(file)) {
            lines.forEach(line ->
                    output.append(Text.alignColumns(List.of(List.of(line.split(CELL_SEPARATOR, -1))), widths)));
        }
        Files.write(file, new byte[0]);
        output.flush();
    }

    public void printRows(PrintWriter output) throws IOException {
        flushRows(output);
        output.append(hasRows ? "" : Text.EMPTY_TABLE).flush();
    }

    @Override
    public void close() throws IOException {
        Files.delete(file);
    }
}
