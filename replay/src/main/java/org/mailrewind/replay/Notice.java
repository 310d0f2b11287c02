package org.mailrewind.replay;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.MailboxDiff;

/**
 * The email that tells a user what an undo changed: a readable summary, and every record in {@code changes.json}. This is
 * the format of release 0.1.0, for feature level {@code RELEASE_0_1}.
 *
 * @param subjects gives an email's decoded subject, or the empty string
 * @param isFollowUp the records are those of {@link Diffs#describeSkipped}, not a cutover's
 */
public record Notice(
        long undo,
        Address recipient,
        long timeMs,
        MailboxDiff diff,
        Function<EmailId, String> subjects,
        boolean isFollowUp) {
    public byte[] toBytes() {
        ByteArrayOutputStream output = new ByteArrayOutputStream(2048 + 512 * Math.min(diff.getChangesCount(), 500));
        try {
            writeTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    /** Writes the email to {@code output}, which stays open. */
    public void writeTo(OutputStream output) throws IOException {
        // Reading a subject is the main cost, and both parts need it.
        Map<EmailId, String> subjectCache = new HashMap<>();
        Function<EmailId, String> cachedSubjects = emailId -> subjectCache.computeIfAbsent(emailId, subjects);
        String text = NoticeText.format(NoticeSummary.of(diff), cachedSubjects, isFollowUp);
        ByteArrayOutputStream json = new ByteArrayOutputStream(128 + 256 * Math.min(diff.getChangesCount(), 500));
        ChangesJson.write(undo, diff, cachedSubjects, json);
        output.write(NoticeFormat.formatPrefix(undo, recipient, timeMs, text, isFollowUp));
        output.write(Base64.getMimeEncoder().encode(json.toByteArray()));
        output.write(NoticeFormat.CLOSING_BOUNDARY.getBytes(US_ASCII));
    }
}
