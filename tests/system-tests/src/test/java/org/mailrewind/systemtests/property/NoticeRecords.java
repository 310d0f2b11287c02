package org.mailrewind.systemtests.property;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import jakarta.mail.MessagingException;
import jakarta.mail.internet.MimeBodyPart;
import jakarta.mail.internet.MimeMultipart;
import jakarta.mail.util.ByteArrayDataSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.systemtests.reference.Change;
import org.mailrewind.systemtests.reference.MessageKey;
import org.mailrewind.systemtests.reference.Outcome;
import org.mailrewind.systemtests.reference.Placement;

/** The content of a {@code changes.json}, in a form that compares without regard to order. */
record NoticeRecords(long undo, List<Change> changes, List<String> folderChanges) {
    private static final ObjectMapper JSON = new ObjectMapper();

    static NoticeRecords of(long undo, Collection<Change> changes, List<String> folderChanges) {
        return new NoticeRecords(undo, sortByText(changes), sortByText(folderChanges));
    }

    static NoticeRecords parseNotice(ByteString email) {
        try {
            MimeBodyPart notice = new MimeBodyPart(email.newInput());
            var parts = new MimeMultipart(new ByteArrayDataSource(notice.getRawInputStream(), notice.getContentType()));
            NoticeRecords records = parse(JSON.readTree(parts.getBodyPart(1).getInputStream()));
            Checker.NOTICE_LISTS_EVERY_DIFFERENCE.checkEqual(
                    notice.getHeader("X-Mailrewind-Undo", null), "u" + records.undo, "the notice's header");
            return records;
        } catch (IOException | MessagingException e) {
            throw new AssertionError("the notice is malformed: " + email.toStringUtf8(), e);
        }
    }

    static NoticeRecords parseJson(String json) {
        try {
            return parse(JSON.readTree(json));
        } catch (IOException e) {
            throw new AssertionError("changes.json is malformed: " + json, e);
        }
    }

    void checkEqualsModel(long expectedUndo, Outcome outcome, String subject) {
        List<Change> unmatched = new ArrayList<>(changes);
        Map<MessageKey, Change> expected = new TreeMap<>(outcome.changes());
        List<MessageKey> missingKeys = new ArrayList<>(expected.keySet());
        missingKeys.sort(
                Comparator.comparingInt(key -> outcome.alternatives().get(key).size()));
        missingKeys.removeIf(key -> unmatched.remove(expected.get(key)));
        for (MessageKey key : missingKeys) {
            unmatched.stream()
                    .filter(outcome.alternatives().get(key)::contains)
                    .findFirst()
                    .ifPresent(change -> expected.put(key, change));
            unmatched.remove(expected.get(key));
        }
        Checker.RECORDS_EQUAL_MODEL.checkEqual(
                this, of(expectedUndo, expected.values(), outcome.folderChanges()), subject);
    }

    /** Keeps only what two observations of a mailbox can confirm. */
    NoticeRecords withoutReasons() {
        return of(
                undo,
                changes.stream()
                        .map(change -> new Change(change.from(), change.to(), "", false))
                        .toList(),
                folderChanges);
    }

    private static NoticeRecords parse(JsonNode json) {
        return of(
                Long.parseLong(json.required("undo_id").asText().substring(1)),
                json.required("changes")
                        .valueStream()
                        .map(NoticeRecords::parseChange)
                        .toList(),
                json.required("folders")
                        .valueStream()
                        .map(folder -> folder.required("name").asText() + " "
                                + folder.required("change").asText())
                        .toList());
    }

    private static Change parseChange(JsonNode json) {
        Change change = new Change(
                parsePlacement(json, "from"),
                parsePlacement(json, "to"),
                json.required("reason").asText(),
                json.required("compensation").asBoolean());
        Checker.RECORDS_EQUAL_MODEL.checkEqual(json.required("change").asText(), change.getKind(), "a record's kind");
        return change;
    }

    private static @Nullable Placement parsePlacement(JsonNode json, String prefix) {
        JsonNode folder = json.required(prefix + "_folder");
        if (folder.isNull()) {
            return null;
        }
        List<String> flags = json.required(prefix + "_flags")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
        long emailId = EmailId.parse(json.required("email_id").asText()).value();
        return new Placement(emailId, folder.asText(), Placement.normalizeFlags(flags));
    }

    private static <T> List<T> sortByText(Collection<T> values) {
        return values.stream()
                .sorted((first, second) -> first.toString().compareTo(second.toString()))
                .toList();
    }
}
