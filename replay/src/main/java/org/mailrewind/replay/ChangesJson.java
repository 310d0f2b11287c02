package org.mailrewind.replay;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.MailboxDiff;

/** Writes a diff as {@code changes.json}, the attachment of a notice and the output of a mailbox's report. */
public final class ChangesJson {
    /** Longer subjects are truncated, so that senders cannot inflate a notice. */
    public static final int MAX_SUBJECT_LENGTH_CODE_POINTS = 1000;

    /** Writes array elements as root values, between the constant brackets. */
    private static final JsonFactory FACTORY = new JsonFactoryBuilder()
            .rootValueSeparator(",")
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .build();

    private ChangesJson() {}

    /**
     * Streams UTF-8 JSON to {@code output}, which stays open.
     *
     * @param subjects gives an email's decoded subject, or the empty string; called once per change record, in order
     */
    public static void write(long undo, MailboxDiff diff, Function<EmailId, String> subjects, OutputStream output)
            throws IOException {
        output.write(formatStart(undo));
        try (JsonGenerator json = FACTORY.createGenerator(output)) {
            for (ChangeRecord change : diff.getChangesList()) {
                writeChange(json, change, subjects);
            }
        }
        output.write(formatEnd(diff.getFoldersList()));
    }

    public static String truncateSubject(String subject) {
        return NoticeText.truncate(subject, MAX_SUBJECT_LENGTH_CODE_POINTS);
    }

    /** Returns the bytes before the first change record. */
    static byte[] formatStart(long undo) {
        return ("{\"undo_id\":\"" + Diffs.formatUndoId(undo) + "\",\"changes\":[").getBytes(US_ASCII);
    }

    /** Returns the bytes after the last change record. */
    static byte[] formatEnd(List<FolderRecord> folders) {
        return generateFragment(json -> {
            json.writeRaw("],\"folders\":[");
            for (FolderRecord folder : folders) {
                json.writeStartObject();
                json.writeStringField("name", folder.getName());
                json.writeStringField("change", Diffs.getName(folder.getKind()));
                json.writeEndObject();
            }
            json.writeRaw("]}");
        });
    }

    private interface FragmentWriter {
        void write(JsonGenerator json) throws IOException;
    }

    private static byte[] generateFragment(FragmentWriter writer) {
        ByteArrayOutputStream output = new ByteArrayOutputStream(256);
        try (JsonGenerator json = FACTORY.createGenerator(output)) {
            writer.write(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    private static void writeChange(JsonGenerator json, ChangeRecord change, Function<EmailId, String> subjects)
            throws IOException {
        EmailId emailId = new EmailId(change.getEmailId());
        boolean hasFrom = change.getKind() != ChangeKind.CHANGE_KIND_RESTORED;
        json.writeStartObject();
        json.writeStringField("email_id", emailId.toString());
        json.writeStringField("subject", truncateSubject(subjects.apply(emailId)));
        json.writeStringField("change", Diffs.getName(change.getKind()));
        json.writeStringField("reason", Diffs.getName(change.getReason()));
        json.writeBooleanField("compensation", change.getCompensation());
        json.writeStringField("from_folder", hasFrom ? change.getBefore().getFolder() : null);
        json.writeStringField("to_folder", change.hasAfter() ? change.getAfter().getFolder() : null);
        writeFlags(json, "from_flags", hasFrom, change.getBefore().getFlags());
        writeFlags(json, "to_flags", change.hasAfter(), change.getAfter().getFlags());
        json.writeEndObject();
    }

    private static void writeFlags(JsonGenerator json, String field, boolean isPresent, FlagSet flags)
            throws IOException {
        if (!isPresent) {
            json.writeNullField(field);
            return;
        }
        json.writeArrayFieldStart(field);
        for (String name : Flags.toNames(flags)) {
            json.writeString(name);
        }
        json.writeEndArray();
    }
}
