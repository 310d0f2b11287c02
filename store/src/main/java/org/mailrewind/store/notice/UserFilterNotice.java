package org.mailrewind.store.notice;

import java.util.List;
import java.util.function.Function;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.model.proto.OutgoingRecord;
import org.mailrewind.model.proto.ScriptRecord;
import org.mailrewind.model.proto.UserFilterReport;

/** The parts of a notice that report scripts and outgoing mail. {@link NoticeText} has the rules for quoting. */
public final class UserFilterNotice {
    /** Per outcome, in the text. */
    private static final int MAX_LISTED_COUNT = 50;

    private static final int MAX_FIELD_CODE_POINTS = 150;

    /** How a constant appears in {@code changes.json} and in the text. */
    private record Label(String name, NoticePhrase phrase) {}

    // Indexed by the numbers of ScriptChangeKind, OutgoingOutcome and OutgoingKind.
    private static final List<Label> SCRIPT_CHANGES = List.of(
            new Label("created", NoticePhrase.FOLDER_CREATED),
            new Label("removed", NoticePhrase.FOLDER_REMOVED),
            new Label("replaced", NoticePhrase.SCRIPT_REPLACED),
            new Label("activated", NoticePhrase.SCRIPT_ACTIVATED),
            new Label("deactivated", NoticePhrase.SCRIPT_DEACTIVATED));
    private static final List<Label> OUTCOMES = List.of(
            new Label("already-sent", NoticePhrase.ALREADY_SENT_COUNT),
            new Label("withdrawn", NoticePhrase.WITHDRAWN_COUNT),
            new Label("sent-late", NoticePhrase.SENT_LATE_COUNT));
    private static final List<Label> KINDS = List.of(
            new Label("forward", NoticePhrase.FORWARD_TO),
            new Label("vacation", NoticePhrase.VACATION_TO),
            new Label("rejection", NoticePhrase.REJECTION_TO));

    private UserFilterNotice() {}

    /** Returns {@code root} with the report of {@code diff}, if that has one. */
    public static NoticeRoot addReport(NoticeRoot root, MailboxDiff diff) {
        return diff.getUserFilter().hasReport()
                ? root.toBuilder()
                        .setUserFilter(diff.getUserFilter().getReport())
                        .build()
                : root;
    }

    static void writeText(
            UserFilterReport report, NoticeOutput output, Function<NoticePhrase, NoticeOutput> writePhrase) {
        if (report.getScriptsCount() > 0) {
            output.appendAscii("\r\n");
            writePhrase.apply(NoticePhrase.SCRIPT_HEADING).appendAscii("\r\n");
        }
        for (ScriptRecord script : report.getScriptsList()) {
            output.appendAscii("* ")
                    .appendQuoted(script.getName(), MAX_FIELD_CODE_POINTS)
                    .appendAscii(" ");
            writePhrase
                    .apply(SCRIPT_CHANGES.get(script.getKindValue()).phrase())
                    .appendAscii(".\r\n");
        }
        for (int outcome = 0; outcome < report.getOutgoingCountsCount(); outcome++) {
            if (report.getOutgoingCounts(outcome) > 0) {
                output.appendAscii("\r\n");
                writePhrase
                        .apply(OUTCOMES.get(outcome).phrase())
                        .appendAscii(" ")
                        .appendNumber(report.getOutgoingCounts(outcome), 1)
                        .appendAscii("\r\n");
            }
            int listedCount = 0;
            for (OutgoingRecord record : report.getOutgoingList()) {
                if (record.getOutcomeValue() == outcome && listedCount++ < MAX_LISTED_COUNT) {
                    writeRecord(record, output, writePhrase);
                }
            }
        }
    }

    private static void writeRecord(
            OutgoingRecord record, NoticeOutput output, Function<NoticePhrase, NoticeOutput> writePhrase) {
        output.appendAscii("* ");
        (record.getSubject().isEmpty()
                        ? writePhrase.apply(NoticePhrase.NO_SUBJECT)
                        : output.appendQuoted(record.getSubject(), MAX_FIELD_CODE_POINTS))
                .appendAscii("\r\n  ");
        writePhrase
                .apply(KINDS.get(record.getAction().getKindValue()).phrase())
                .appendAscii(" ")
                .appendQuoted(record.getAction().getRecipient(), MAX_FIELD_CODE_POINTS)
                .appendAscii(".\r\n");
    }

    /** Writes two members of a JSON object, each followed by a comma. */
    static void writeJson(UserFilterReport report, NoticeOutput output) {
        output.appendAscii("\"scripts\":[");
        for (int index = 0; index < report.getScriptsCount(); index++) {
            ScriptRecord script = report.getScripts(index);
            output.appendAscii(index == 0 ? "{\"name\":" : ",{\"name\":").appendJsonString(script.getName());
            output.appendAscii(",\"change\":")
                    .appendJsonString(SCRIPT_CHANGES.get(script.getKindValue()).name())
                    .appendAscii("}");
        }
        output.appendAscii("],\"outgoing\":[");
        for (int index = 0; index < report.getOutgoingCount(); index++) {
            OutgoingRecord record = report.getOutgoing(index);
            output.appendAscii(index == 0 ? "{\"email_id\":" : ",{\"email_id\":")
                    .appendJsonString(new EmailId(record.getEmailId()).formatWithSalt(record.getEmailIdSalt()));
            output.appendAscii(",\"subject\":").appendJsonString(record.getSubject());
            output.appendAscii(",\"kind\":")
                    .appendJsonString(
                            KINDS.get(record.getAction().getKindValue()).name());
            output.appendAscii(",\"recipient\":")
                    .appendJsonString(record.getAction().getRecipient());
            output.appendAscii(",\"outcome\":")
                    .appendJsonString(OUTCOMES.get(record.getOutcomeValue()).name())
                    .appendAscii("}");
        }
        output.appendAscii("],");
    }
}
