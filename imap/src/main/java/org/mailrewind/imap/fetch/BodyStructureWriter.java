package org.mailrewind.imap.fetch;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.imap.syntax.ResponseWriter;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.mime.MimePart;
import org.mailrewind.mime.ParameterizedValue;
import org.mailrewind.mime.ParameterizedValue.Parameter;

/** Writes BODY, or BODYSTRUCTURE with its extension data (RFC 9051 section 7.5.2). */
final class BodyStructureWriter {
    private static final Pattern COMMA = Pattern.compile(",");
    private static final Pattern CHARSET_NAME = Pattern.compile("(?i)charset(\\*.*)?");

    private final ResponseWriter writer;
    private final boolean extended;
    private final boolean imap4rev2;
    private final Runnable progressListener;

    BodyStructureWriter(ResponseWriter writer, boolean extended, boolean imap4rev2, Runnable progressListener) {
        this.writer = writer;
        this.extended = extended;
        this.imap4rev2 = imap4rev2;
        this.progressListener = progressListener;
    }

    void write(MimePart part) {
        progressListener.run();
        writer.write("(");
        if (part.getKind() == MimePart.Kind.MULTIPART) {
            writeMultipart(part);
        } else {
            writeSinglePart(part);
        }
        if (extended) {
            writeDisposition(part.getHeaders().findFirst("Content-Disposition"));
            writeLanguages(part.getHeaders().findFirst("Content-Language"));
            writeField(part, "Content-Location");
        }
        writer.write(")");
    }

    private void writeMultipart(MimePart part) {
        part.getChildren().forEach(this::write);
        writer.write(" ").writeRawString(part.getSubtype());
        if (extended) {
            writeParameters(part.getParameters());
        }
    }

    private void writeSinglePart(MimePart part) {
        boolean text = part.getType().equals("text");
        boolean enclosesEmail = part.getType().equals("message")
                && (part.getSubtype().equals("rfc822")
                        || (imap4rev2 && part.getSubtype().equals("global")));
        // The grammar demands an envelope after message/rfc822, which an encoded one does not have. It has no such
        // form for message/global in IMAP4rev1, where that type is opaque.
        boolean opaque = enclosesEmail && part.getKind() != MimePart.Kind.MESSAGE;
        writer.writeRawString(opaque ? "application" : part.getType())
                .write(" ")
                .writeRawString(opaque ? "octet-stream" : part.getSubtype());
        List<Parameter> parameters = new ArrayList<>(part.getParameters());
        if (text
                && parameters.stream()
                        .noneMatch(parameter ->
                                CHARSET_NAME.matcher(parameter.name()).matches())) {
            parameters.add(new Parameter("charset", "us-ascii"));
        }
        writeParameters(parameters);
        writeField(part, "Content-ID");
        writeField(part, "Content-Description");
        writer.write(" ")
                .writeRawString(part.getTransferEncoding())
                .write(" ")
                .write(part.getEnd() - part.getBodyStart());
        if (enclosesEmail && !opaque) {
            MimePart enclosed = part.getChildren().getFirst();
            EnvelopeWriter.write(writer.write(" "), enclosed.getHeaders(), progressListener);
            writer.write(" ");
            write(enclosed);
        }
        if (text || (enclosesEmail && !opaque)) {
            writer.write(" ").write(part.countBodyLines());
        }
        if (extended) {
            writeField(part, "Content-MD5");
        }
    }

    private void writeField(MimePart part, String name) {
        writer.write(" ").writeString(EnvelopeWriter.findValue(part.getHeaders(), name));
    }

    private void writeParameters(List<Parameter> parameters) {
        writeStrings(parameters.stream().flatMap(parameter -> Stream.of(parameter.name(), parameter.value())));
    }

    private void writeDisposition(@Nullable HeaderField field) {
        ParameterizedValue disposition = field == null ? null : field.parseParameterizedValue();
        if (disposition == null || disposition.value().isEmpty()) {
            writer.write(" NIL");
            return;
        }
        writer.write(" (").writeRawString(disposition.value());
        writeParameters(disposition.parameters());
        writer.write(")");
    }

    private void writeLanguages(@Nullable HeaderField field) {
        String languages = field == null ? "" : field.parseParameterizedValue().value();
        writeStrings(COMMA.splitAsStream(languages).map(String::strip).filter(tag -> !tag.isEmpty()));
    }

    private void writeStrings(Stream<String> strings) {
        boolean[] hasString = {false};
        strings.forEach(string -> {
            writer.write(hasString[0] ? " " : " (").writeRawString(string);
            hasString[0] = true;
        });
        writer.write(hasString[0] ? ")" : " NIL");
    }
}
