package org.mailrewind.shard.undo.rescan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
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
    private static final ByteString QUEUE_ID_PREFIX = ByteString.copyFromUtf8("Queue-ID:");
    private static final ByteString SYMBOL_END = ByteString.copyFrom(new byte[] {30});
    private static final Pattern ID_CLAUSE = Pattern.compile("\\sid\\s+([^\\s;]+)");

    /** An answer replaces all fields of a name, and the MTA or the front-end adds or renames these after the scan. */
    private static final Pattern DELIVERY_FIELD_NAME =
            Pattern.compile("Received|Return-Path|Delivered-To|X-Mailrewind-.*", Pattern.CASE_INSENSITIVE);

    private static final Pattern OTHER_SCANNER_FIELD_NAME = Pattern.compile("X-Spam(-.*)?", Pattern.CASE_INSENSITIVE);

    private final ScanRecord record;
    private final byte[] originalHeader;
    private final HeaderBlock storedHeader;

    private RecordedScan(ScanRecord record, byte[] originalHeader, HeaderBlock storedHeader) {
        this.record = record;
        this.originalHeader = originalHeader;
        this.storedHeader = storedHeader;
    }

    /** Returns null if {@code record} is that of another SMTP transaction, or of another header than {@code input}. */
    static @Nullable RecordedScan restore(ScanRecord record, ScanInput input) {
        String queueId = "";
        for (ByteString line : record.getRequestHeadersList()) {
            queueId = line.startsWith(QUEUE_ID_PREFIX)
                    ? line.substring(QUEUE_ID_PREFIX.size()).toStringUtf8()
                    : queueId;
        }
        if (ID_CLAUSE.matcher(input.received()).results().map(id -> id.group(1)).noneMatch(queueId::equals)) {
            return null;
        }
        HeaderBlock stored = HeaderBlock.of(input.content().toByteArray());
        byte[] header = restoreHeader(record, queueId, stored);
        return header == null ? null : new RecordedScan(record, header, stored);
    }

    /** Returns the request of the first scan, or null if the {@code stored} email has other content. */
    @Nullable
    ScanRequest createRequest(ByteString stored) {
        ByteString body = stored.substring(
                HeaderBlock.findEnd(stored.asReadOnlyByteBuffer().slice()));
        MessageDigest digest = DigestUtils.getSha256Digest();
        digest.update(originalHeader);
        body.asReadOnlyByteBufferList().forEach(digest::update);
        if (!record.getContentDigest().equals(ByteString.copyFrom(digest.digest()))) {
            return null;
        }
        List<Map.Entry<String, String>> headers = new ArrayList<>();
        for (ByteString line : record.getRequestHeadersList()) {
            String[] parts = line.toStringUtf8().split(":", 2);
            headers.add(Map.entry(parts[0], parts[1]));
        }
        headers.add(Map.entry("Flags", "no_stat,milter"));
        headers.add(Map.entry("X-Mailrewind-Scan-Time", record.getScanTime()));
        return new ScanRequest(headers, ByteString.copyFrom(originalHeader).concat(body));
    }

    /** Returns the part of the record that a rescore posts, or null if it has no symbols. */
    @Nullable
    ScanRecord findRescoreInput() {
        return record.getSymbols().isEmpty()
                ? null
                : ScanRecord.newBuilder()
                        .addAllRequestHeaders(record.getRequestHeadersList())
                        .setSymbols(record.getSymbols())
                        .setRulesDigest(record.getRulesDigest())
                        .build();
    }

    /** Returns whether a postfilter added a symbol. An empty symbol precedes those. */
    static boolean hasLateSymbols(ScanRecord rescoreInput) {
        return !SYMBOL_END.concat(rescoreInput.getSymbols()).endsWith(SYMBOL_END.concat(SYMBOL_END));
    }

    boolean wasSpam() {
        HeaderField action = storedHeader.findFirst("X-Rspamd-Action");
        return action == null
                ? FirstScan.parse(storedHeader).isSpam()
                : RspamdReply.SPAM_ACTIONS.contains(action.getValue());
    }

    /** Returns null if neither {@code record} nor {@code stored} has one of the original fields. */
    private static byte @Nullable [] restoreHeader(ScanRecord record, String queueId, HeaderBlock stored) {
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
            byte[] field = fieldsByHash.get(hashes.get());
            if (field == null) {
                return null;
            }
            header.writeBytes(field);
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
    ScanAnswer createScanAnswer(RspamdReply reply) throws UnknownInputException {
        ScanComparison.checkSignatures(
                reply, symbol -> FirstScan.parse(storedHeader).scoresBySymbol().containsKey(symbol));
        return createAnswer(reply, List.of());
    }

    /** Like {@link #createScanAnswer}, but the fields that a rescore cannot write stay as they are stored. */
    ScanAnswer createRescoreAnswer(RspamdReply reply) throws UnknownInputException {
        return createAnswer(reply, record.getRetainedFieldNamesList()).toBuilder()
                .setIsRescored(true)
                .build();
    }

    private ScanAnswer createAnswer(RspamdReply reply, List<ByteString> retainedNames) throws UnknownInputException {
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
        retainedNames.forEach(name -> fieldsByName.remove(name.toStringUtf8()));
        ByteArrayOutputStream fields = new ByteArrayOutputStream();
        fieldsByName.values().stream().flatMap(List::stream).forEach(field -> fields.writeBytes(field.getRawBytes()));
        return Rescanner.createAnswer(fields.toByteArray(), fieldsByName.keySet().stream());
    }

    /** Returns the original fields of each name that either scan changes, and the other fields that a replay removes anyway. */
    private Map<String, List<HeaderField>> groupAffectedFields(RspamdReply reply) {
        Map<String, List<HeaderField>> fieldsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        List<String> names = new ArrayList<>(reply.replacedNames());
        names.addAll(reply.removedIndexesByName().keySet());
        record.getChangedFieldNamesList().forEach(name -> names.add(name.toStringUtf8()));
        names.removeIf(DELIVERY_FIELD_NAME.asMatchPredicate());
        names.forEach(name -> fieldsByName.put(name, new ArrayList<>()));
        HeaderBlock.of(originalHeader)
                .streamFields()
                .filter(field ->
                        fieldsByName.containsKey(field.getName()) || ScannerFields.isScannerField(field.getName()))
                .forEach(field -> addField(fieldsByName, field));
        // A milter after rspamd can have changed the fields of a name that neither scan writes.
        names.add(reply.spamFieldName());
        Predicate<String> isOtherScannersName = OTHER_SCANNER_FIELD_NAME
                .asMatchPredicate()
                .and(name -> names.stream().noneMatch(name::equalsIgnoreCase));
        fieldsByName.keySet().removeIf(isOtherScannersName);
        storedHeader
                .streamFields()
                .filter(field -> isOtherScannersName.test(field.getName()))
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
