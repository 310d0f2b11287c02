package org.mailrewind.store.notice;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.util.Base64;
import org.mailrewind.model.proto.NoticePage;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.model.proto.NoticeWording;

/**
 * Turns a notice's records into its email: the prefix, {@code changes.json} as MIME base64, and
 * {@link #CLOSING_BOUNDARY}. Each {@code compute} method gives a size without rendering.
 *
 * <p>An email's bytes must never change (RFC 3501 2.3.1.1), so the output for a released format version is frozen.
 * Other output needs a new version and a new feature level.
 */
public final class NoticeRenderer {
    /** Stands between the change records and the folder records. */
    public static final String JSON_MIDDLE = "],\"folders\":[";

    public static final String JSON_END = "]}";

    /** The boundary can be constant: no line of the text starts with it, and base64 has no hyphen. */
    public static final String CLOSING_BOUNDARY = "\r\n--=_notice--\r\n";

    static final int FORMAT_VERSION = 1;

    private static final int BASE64_LINE_LENGTH = 76;
    private static final String CONTENT_FIELDS = """
            Auto-Submitted: auto-generated\r
            MIME-Version: 1.0\r
            Content-Type: multipart/mixed; boundary="=_notice"\r
            Content-Transfer-Encoding: 8bit\r
            \r
            """;
    private static final String TEXT_PART_HEADER = """
            --=_notice\r
            Content-Type: text/plain; charset=utf-8\r
            Content-Transfer-Encoding: 8bit\r
            \r
            """;
    private static final String ATTACHMENT_HEADER = """
            \r
            --=_notice\r
            Content-Type: application/json\r
            Content-Disposition: attachment; filename="changes.json"\r
            Content-Transfer-Encoding: base64\r
            \r
            """;

    private final NoticeRoot root;
    private final NoticeWording wording;

    private NoticeRenderer(NoticeRoot root, NoticeWording wording) {
        this.root = root;
        this.wording = wording;
    }

    /**
     * Returns the renderer of the format version of {@code root}.
     *
     * @param wording the wording that {@code root} refers to, or the default instance
     * @throws IllegalArgumentException if the format version is unknown
     */
    public static NoticeRenderer of(NoticeRoot root, NoticeWording wording) {
        if (root.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalArgumentException("unknown notice format version " + root.getFormatVersion());
        }
        return new NoticeRenderer(root, wording);
    }

    /** Returns whether the root lists every record, so that the notice needs no pages. */
    public boolean isSelfContained() {
        return countUnlistedRecords() == 0;
    }

    /** Returns the whole email of a self-contained notice. */
    public byte[] render() {
        return renderEmail(writeListedJson(NoticeOutput.createBuffer()));
    }

    /** Returns the whole email, given all of its records. */
    public byte[] render(NoticePage records) {
        return renderEmail(writeWholeJson(records, NoticeOutput.createBuffer()));
    }

    private byte[] renderEmail(NoticeOutput json) {
        ByteArrayOutputStream email = new ByteArrayOutputStream(8192);
        email.writeBytes(renderPrefix());
        email.writeBytes(Base64.getMimeEncoder().encode(json.toBytes()));
        email.writeBytes(CLOSING_BOUNDARY.getBytes(US_ASCII));
        return email.toByteArray();
    }

    /** Returns the size of a self-contained notice. */
    public int computeSizeBytes() {
        return Math.toIntExact(
                computeSizeBytes(writeListedJson(NoticeOutput.createCounter()).getSizeBytes()));
    }

    /** Returns the size of a notice whose whole {@code changes.json} has {@code jsonSizeBytes}. */
    public long computeSizeBytes(long jsonSizeBytes) {
        long base64Length = 4 * Math.ceilDiv(jsonSizeBytes, 3);
        long lineBreakCount = (base64Length - 1) / BASE64_LINE_LENGTH;
        return computePrefixSizeBytes() + base64Length + 2 * lineBreakCount + CLOSING_BOUNDARY.length();
    }

    /** Returns the bytes before the first base64 line. */
    public byte[] renderPrefix() {
        return writePrefix(NoticeOutput.createBuffer()).toBytes();
    }

    public int computePrefixSizeBytes() {
        return writePrefix(NoticeOutput.createCounter()).getSizeBytes();
    }

    /** Returns the readable part, for a preview. */
    public String renderText() {
        NoticeOutput output = NoticeOutput.createBuffer();
        new NoticeText(root, wording, output).write(countUnlistedRecords());
        return output.getText();
    }

    /** Returns the header block with its blank line. */
    public byte[] renderHeader() {
        return writeHeader(NoticeOutput.createBuffer()).toBytes();
    }

    public int computeHeaderSizeBytes() {
        return writeHeader(NoticeOutput.createCounter()).getSizeBytes();
    }

    /** Returns the Message-ID with its angle brackets. */
    public String getMessageId() {
        return writeMessageId(NoticeOutput.createBuffer()).getText();
    }

    /** Returns the JSON before the first change record. */
    public byte[] renderJsonStart() {
        return writeJsonStart(NoticeOutput.createBuffer()).toBytes();
    }

    /** Returns the records of a page that holds either changes or folders, as JSON objects joined by commas. */
    public byte[] renderJson(NoticePage page) {
        return writePage(page, NoticeOutput.createBuffer()).toBytes();
    }

    /** Returns the whole {@code changes.json} of {@code records}, for a report. */
    public String renderWholeJson(NoticePage records) {
        return writeWholeJson(records, NoticeOutput.createBuffer()).getText();
    }

    public int computeJsonSizeBytes(NoticePage page) {
        return writePage(page, NoticeOutput.createCounter()).getSizeBytes();
    }

    private long countUnlistedRecords() {
        long count = root.getFolderChangeCount();
        for (int index = 0; index < root.getChangeCountsCount(); index++) {
            count += root.getChangeCounts(index);
        }
        return count - root.getListed().getChangesCount() - root.getListed().getFoldersCount();
    }

    private NoticeOutput writePrefix(NoticeOutput output) {
        writeHeader(output).appendAscii(TEXT_PART_HEADER);
        new NoticeText(root, wording, output).write(countUnlistedRecords());
        return output.appendAscii(ATTACHMENT_HEADER);
    }

    private NoticeOutput writeHeader(NoticeOutput output) {
        if (wording.getSender().isEmpty()) {
            output.appendAscii("From: Mail service <postmaster@")
                    .appendVerbatim(getDomain())
                    .appendAscii(">");
        } else {
            output.appendAscii("From: ").appendVerbatim(wording.getSender());
        }
        output.appendAscii("\r\nTo: <").appendVerbatim(root.getRecipient());
        output.appendAscii(">\r\nSubject: ").appendVerbatim(getSubject());
        NoticeDates.writeRfc5322(root.getTimeMs() / 1000, output.appendAscii("\r\nDate: "));
        writeMessageId(output.appendAscii("\r\nMessage-ID: "));
        output.appendAscii("\r\nX-Mailrewind-Undo: u").appendNumber(root.getUndo(), 1);
        output.appendAscii(root.getFollowUpRevision() > 0 ? "\r\nX-Mailrewind-Follow-Up: yes\r\n" : "\r\n");
        return output.appendAscii(CONTENT_FIELDS);
    }

    private String getSubject() {
        if (!wording.getSubject().isEmpty()) {
            return wording.getSubject();
        }
        return root.getFollowUpRevision() > 0
                ? "We kept messages that were about to be deleted"
                : "Your mailbox was repaired";
    }

    private NoticeOutput writeMessageId(NoticeOutput output) {
        output.appendAscii("<u").appendNumber(root.getUndo(), 1);
        output.appendAscii(".").appendNumber(root.getTimeMs(), 1);
        output.appendAscii(".").appendAscii(Long.toHexString(root.getMailboxId()));
        output.appendAscii(".").appendNumber(root.getFollowUpRevision(), 1);
        return output.appendAscii("@").appendVerbatim(getDomain()).appendAscii(">");
    }

    private String getDomain() {
        return root.getRecipient().substring(root.getRecipient().indexOf('@') + 1);
    }

    private NoticeOutput writeListedJson(NoticeOutput output) {
        if (!isSelfContained()) {
            throw new IllegalStateException("the root lacks " + countUnlistedRecords() + " records");
        }
        return writeWholeJson(root.getListed(), output);
    }

    private NoticeOutput writeWholeJson(NoticePage records, NoticeOutput output) {
        NoticeJson.writeChanges(records, writeJsonStart(output));
        NoticeJson.writeFolders(records, output.appendAscii(JSON_MIDDLE));
        return output.appendAscii(JSON_END);
    }

    private NoticeOutput writeJsonStart(NoticeOutput output) {
        output.appendAscii("{\"undo_id\":\"u").appendNumber(root.getUndo(), 1).appendAscii("\",");
        if (root.hasUserFilter()) {
            UserFilterNotice.writeJson(root.getUserFilter(), output);
        }
        return output.appendAscii("\"changes\":[");
    }

    private static NoticeOutput writePage(NoticePage page, NoticeOutput output) {
        if (page.getChangesCount() > 0 && page.getFoldersCount() > 0) {
            throw new IllegalArgumentException("a page must hold either changes or folders");
        }
        NoticeJson.writeChanges(page, output);
        NoticeJson.writeFolders(page, output);
        return output;
    }
}
