package org.mailrewind.shard.undo.rescan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.proto.ScanRecord;
import org.mailrewind.shard.undo.state.ScannerFields;

/** An email's first scan, restored byte for byte from the stored email and its {@link ScanRecord}. */
final class RecordedScan {
    private static final String QUEUE_ID_HEADER = "Queue-ID";
    private static final Pattern ID_CLAUSE = Pattern.compile("\\sid\\s+([^\\s;]+)");

    /** An answer replaces all fields of a name, and the MTA or the front-end adds or renames these after the scan. */
    private static final Pattern DELIVERY_FIELD_NAME =
            Pattern.compile("Received|Return-Path|Delivered-To|X-Mailrewind-.*", Pattern.CASE_INSENSITIVE);

    private final ScanRecord record;
    private final ScanRequest request;
    private final HeaderBlock originalHeader;
    private final FirstScan firstScan;

    private RecordedScan(ScanRecord record, ScanRequest request, HeaderBlock originalHeader, FirstScan firstScan) {
        this.record = record;
        this.request = request;
        this.originalHeader = originalHeader;
        this.firstScan = firstScan;
    }

    /** Returns null if {@code record} is that of another SMTP transaction or of other content. */
    static @Nullable RecordedScan restore(ScanRecord record, ScanInput input) {
        List<Map.Entry<String, String>> headers = new ArrayList<>();
        String queueId = "";
        for (ByteString line : record.getRequestHeadersList()) {
            String[] parts = line.toStringUtf8().split(":", 2);
            headers.add(Map.entry(parts[0], parts[1]));
            queueId = parts[0].equals(QUEUE_ID_HEADER) ? parts[1] : queueId;
        }
        if (ID_CLAUSE.matcher(input.received()).results().map(id -> id.group(1)).noneMatch(queueId::equals)) {
            return null;
        }
        int headerSize =
                HeaderBlock.findEnd(input.content().asReadOnlyByteBuffer().slice());
        HeaderBlock stored =
                HeaderBlock.of(input.content().substring(0, headerSize).toByteArray());
        byte[] header = restoreHeader(record, queueId, stored);
        ByteString body = input.content().substring(headerSize);
        MessageDigest digest = DigestUtils.getSha256Digest();
        digest.update(header);
        digest.update(body.asReadOnlyByteBuffer());
        if (!record.getContentDigest().equals(ByteString.copyFrom(digest.digest()))) {
            return null;
        }
        headers.add(Map.entry("Flags", "no_stat,milter"));
        headers.add(Map.entry("X-Mailrewind-Scan-Time", record.getScanTime()));
        ScanRequest request =
                new ScanRequest(headers, ByteString.copyFrom(header).concat(body));
        return new RecordedScan(record, request, HeaderBlock.of(header), FirstScan.parse(stored));
    }

    /** Omits a field that neither {@code record} nor {@code stored} has, so that the digest differs. */
    private static byte[] restoreHeader(ScanRecord record, String queueId, HeaderBlock stored) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        Map<Integer, byte[]> fieldsByHash = new HashMap<>();
        Stream.concat(
                        record.getRemovedFieldsList().stream().map(ByteString::toByteArray),
                        stored.streamFields().map(RecordedScan::formatForMilter))
                .forEach(field -> {
                    digest.update(queueId.getBytes(UTF_8));
                    fieldsByHash.putIfAbsent(
                            ByteBuffer.wrap(digest.digest(field)).getInt(), field);
                });
        ByteArrayOutputStream header = new ByteArrayOutputStream();
        byte[] lineEnding = {'\r', '\n'};
        IntBuffer hashes = record.getFieldHashes().asReadOnlyByteBuffer().asIntBuffer();
        while (hashes.hasRemaining()) {
            header.writeBytes(fieldsByHash.getOrDefault(hashes.get(), new byte[0]));
            header.writeBytes(lineEnding);
        }
        header.writeBytes(lineEnding);
        return header.toByteArray();
    }

    /** The milter protocol folds a field with LF, and always has a space after the colon. */
    private static byte[] formatForMilter(HeaderField field) {
        String text = new String(field.getRawBytes(), ISO_8859_1).replace("\r\n", "\n");
        String value = text.substring(text.indexOf(':') + 1, text.length() - (text.endsWith("\n") ? 1 : 0));
        return (field.getName() + (value.startsWith(" ") ? ":" : ": ") + value).getBytes(ISO_8859_1);
    }

    /** Returns the header changes that turn the stored email into the one that the milter would deliver today. */
    ScanAnswer rescan(Rescanner.Scanner scanner) throws IOException, InterruptedException, UnknownInputException {
        RspamdReply reply = scanner.scan(request);
        ScanComparison.checkSignatures(reply, firstScan.scoresBySymbol()::containsKey);
        Map<String, List<HeaderField>> fieldsByName = groupAffectedFields(reply);
        reply.removedIndexesByName().forEach((name, index) -> removeField(fieldsByName.get(name), index));
        addFields(fieldsByName, reply.addedFields());
        if (!reply.subject().isEmpty()) {
            fieldsByName.remove("Subject");
            addFields(fieldsByName, "Subject: " + reply.subject() + "\r\n");
        } else if (reply.isSpam()) {
            fieldsByName.remove(reply.spamFieldName());
            addFields(fieldsByName, reply.spamFieldName() + ": Yes\r\n");
        }
        ByteArrayOutputStream fields = new ByteArrayOutputStream();
        fieldsByName.values().stream().flatMap(List::stream).forEach(field -> fields.writeBytes(field.getRawBytes()));
        return Rescanner.createAnswer(fields.toByteArray(), fieldsByName.keySet().stream());
    }

    /** Returns the original fields of each name that either scan changes, or that a replay removes anyway. */
    private Map<String, List<HeaderField>> groupAffectedFields(RspamdReply reply) {
        Map<String, List<HeaderField>> fieldsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        List<String> names = new ArrayList<>(reply.replacedNames());
        names.addAll(reply.removedIndexesByName().keySet());
        record.getChangedFieldNamesList().forEach(name -> names.add(name.toStringUtf8()));
        names.removeIf(DELIVERY_FIELD_NAME.asMatchPredicate());
        names.forEach(name -> fieldsByName.put(name, new ArrayList<>()));
        originalHeader
                .streamFields()
                .filter(field ->
                        fieldsByName.containsKey(field.getName()) || ScannerFields.isScannerField(field.getName()))
                .forEach(field -> addField(fieldsByName, field));
        return fieldsByName;
    }

    /** As in rspamd's milter, {@code index} counts from 1 or from the end, and zero means every field. */
    private static void removeField(@Nullable List<HeaderField> fields, int index) {
        if (fields != null && index == 0) {
            fields.clear();
        } else if (fields != null && Math.abs((long) index) <= fields.size()) {
            fields.remove(index > 0 ? index - 1 : fields.size() + index);
        }
    }

    private static void addFields(Map<String, List<HeaderField>> fieldsByName, String lines) {
        HeaderBlock.of(lines.getBytes(UTF_8)).streamFields().forEach(field -> addField(fieldsByName, field));
    }

    private static void addField(Map<String, List<HeaderField>> fieldsByName, HeaderField field) {
        fieldsByName.computeIfAbsent(field.getName(), _ -> new ArrayList<>()).add(field);
    }
}
