package org.mailrewind.shard.undo.userfilter;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.ScriptSets;
import org.mailrewind.model.proto.OutgoingAction;
import org.mailrewind.model.proto.OutgoingOutcome;
import org.mailrewind.model.proto.OutgoingRecord;
import org.mailrewind.model.proto.ScriptChangeKind;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.model.proto.UserFilterReport;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.notice.EmailDescriptions;

/** Collects what a notice says about scripts and outgoing mail. */
final class ReportBuilder {
    /** The report is part of one row. This holds about 2,500 typical records. */
    private static final int MAX_OUTGOING_BYTES = 256 * 1024;

    private final UserFilterReport.Builder report = UserFilterReport.newBuilder();
    private final Map<OutgoingRecord, OutgoingRecord> firstRecordsByRecipient = new LinkedHashMap<>();
    private final List<OutgoingRecord> furtherRecords = new ArrayList<>();
    private final int[] counts = new int[OutgoingOutcome.OUTGOING_OUTCOME_SENT_LATE_VALUE + 1];

    void compareScripts(ScriptSet before, ScriptSet after) {
        for (ScriptEntry script : before.getScriptsList()) {
            ScriptEntry successor = ScriptSets.findScript(after, script.getName());
            if (successor == null || !script.equals(successor)) {
                addScript(
                        script.getName(),
                        successor == null
                                ? ScriptChangeKind.SCRIPT_CHANGE_KIND_REMOVED
                                : ScriptChangeKind.SCRIPT_CHANGE_KIND_REPLACED);
            }
        }
        for (ScriptEntry script : after.getScriptsList()) {
            if (ScriptSets.findScript(before, script.getName()) == null) {
                addScript(script.getName(), ScriptChangeKind.SCRIPT_CHANGE_KIND_CREATED);
            }
        }
        if (!before.getActiveName().equals(after.getActiveName())) {
            addScript(before.getActiveName(), ScriptChangeKind.SCRIPT_CHANGE_KIND_DEACTIVATED);
            addScript(after.getActiveName(), ScriptChangeKind.SCRIPT_CHANGE_KIND_ACTIVATED);
        }
    }

    /** Adds the report of a cutover that had no notice. */
    void addEarlierReport(UserFilterReport earlier) {
        report.addAllScripts(earlier.getScriptsList());
        for (int outcome = 0; outcome < counts.length; outcome++) {
            counts[outcome] += earlier.getOutgoingCounts(outcome);
        }
        earlier.getOutgoingList()
                .forEach(record -> addRecord(record.getEmailId(), record.getAction(), record.getOutcome()));
    }

    void addMail(long emailId, OutgoingAction action, OutgoingOutcome outcome) {
        counts[outcome.getNumber()]++;
        addRecord(emailId, action, outcome);
    }

    private void addRecord(long emailId, OutgoingAction action, OutgoingOutcome outcome) {
        OutgoingRecord key = OutgoingRecord.newBuilder()
                .setAction(action.toBuilder().clearContentDigest())
                .setOutcome(outcome)
                .build();
        OutgoingRecord record = key.toBuilder().setEmailId(emailId).build();
        if (firstRecordsByRecipient.putIfAbsent(key, record) != null) {
            furtherRecords.add(record);
        }
    }

    boolean isEmpty() {
        return report.getScriptsCount() == 0 && firstRecordsByRecipient.isEmpty();
    }

    UserFilterReport build(StoredMailbox mailbox) {
        Arrays.stream(counts).forEach(report::addOutgoingCounts);
        Iterator<OutgoingRecord> records = Stream.concat(
                        firstRecordsByRecipient.values().stream(), furtherRecords.stream())
                .iterator();
        int sizeBytes = 0;
        while (records.hasNext() && sizeBytes < MAX_OUTGOING_BYTES) {
            OutgoingRecord record = records.next();
            HeaderBlock header = HeaderBlock.of(mailbox.getEmails().readHeader(new EmailId(record.getEmailId())));
            OutgoingRecord described = record.toBuilder()
                    .setEmailIdSalt(mailbox.getShard().getEmailIdSalt(record.getEmailId()))
                    .setSubject(EmailDescriptions.describe(header, 0).getSubject())
                    .build();
            report.addOutgoing(described);
            sizeBytes += described.getSerializedSize();
        }
        return report.build();
    }

    private void addScript(String name, ScriptChangeKind kind) {
        if (!name.isEmpty()) {
            report.addScriptsBuilder().setName(name).setKind(kind);
        }
    }
}
