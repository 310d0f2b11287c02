package org.mailrewind.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.FolderRecord;

/**
 * Writes the readable part of a notice, for a user who knows nothing of undo.
 *
 * <p>Subjects, folder names and keywords come from outside. They appear only inside a line, without control characters
 * and truncated, so they cannot form a MIME boundary, a line of their own, or a line over 998 bytes (RFC 5322 2.1.1).
 */
final class NoticeText {
    /** Bounds the change records and folder records together. */
    static final int MAX_LISTED_RECORDS = 50;

    private static final int MAX_SUBJECT_LENGTH_CODE_POINTS = 150;
    private static final int MAX_NAME_LENGTH_CODE_POINTS = 80;
    private static final String CRLF = "\r\n";

    private static final String INTRODUCTION = """
            We corrected a problem on the mail server that affected your mailbox.\r
            Your messages are now where they should have been. What you did in the\r
            meantime is kept, except as listed below.\r
            """;
    private static final String FOLLOW_UP_INTRODUCTION = """
            We corrected a problem on the mail server and moved some of your messages.\r
            Your mail program then asked to delete them from their old folder. We kept\r
            them, because you may not have read them. To delete one, delete it again.\r
            """;

    private final StringBuilder text = new StringBuilder(1024);

    private NoticeText() {}

    static String format(NoticeSummary summary, Function<EmailId, String> subjects, boolean isFollowUp) {
        NoticeText writer = new NoticeText();
        writer.text.append(isFollowUp ? FOLLOW_UP_INTRODUCTION : INTRODUCTION).append(CRLF);
        writer.appendTotals(summary);
        writer.appendRecords(summary, subjects);
        return writer.text.toString();
    }

    static String truncate(String value, int maxCodePoints) {
        if (value.length() <= maxCodePoints || value.codePointCount(0, value.length()) <= maxCodePoints) {
            return value;
        }
        return value.substring(0, value.offsetByCodePoints(0, maxCodePoints - 3)) + "...";
    }

    private void appendTotals(NoticeSummary summary) {
        appendTotal("Messages restored: ", summary.getCount(ChangeKind.CHANGE_KIND_RESTORED));
        appendTotal("Messages moved: ", summary.getCount(ChangeKind.CHANGE_KIND_MOVED));
        appendTotal("Messages removed: ", summary.getCount(ChangeKind.CHANGE_KIND_REMOVED));
        appendTotal("Messages with changed flags: ", summary.getCount(ChangeKind.CHANGE_KIND_FLAGS));
        appendTotal("Folder changes: ", summary.getFolders().size());
    }

    private void appendTotal(String label, int count) {
        if (count > 0) {
            text.append(label).append(count).append(CRLF);
        }
    }

    private void appendRecords(NoticeSummary summary, Function<EmailId, String> subjects) {
        List<ChangeRecord> compensations = summary.listFirstChanges(true, MAX_LISTED_RECORDS);
        List<ChangeRecord> others = summary.listFirstChanges(false, MAX_LISTED_RECORDS - compensations.size());
        int changeCount = compensations.size() + others.size();
        int folderCount = Math.min(summary.getFolders().size(), MAX_LISTED_RECORDS - changeCount);

        appendChanges("Messages that you or your mail program had already seen:", compensations, subjects);
        appendChanges("Messages that you had not seen yet:", others, subjects);
        if (folderCount > 0) {
            text.append(CRLF).append("Folders:").append(CRLF);
            summary.getFolders().subList(0, folderCount).forEach(this::appendFolder);
        }
        text.append(CRLF);
        int unlistedCount = summary.getRecordCount() - changeCount - folderCount;
        appendTotal("Further changes, not listed here: ", unlistedCount);
        text.append("The attached file changes.json lists every change.").append(CRLF);
    }

    private void appendChanges(String heading, List<ChangeRecord> changes, Function<EmailId, String> subjects) {
        if (!changes.isEmpty()) {
            text.append(CRLF).append(heading).append(CRLF);
        }
        for (ChangeRecord change : changes) {
            String subject = subjects.apply(new EmailId(change.getEmailId()));
            text.append("* ");
            if (subject.isBlank()) {
                text.append("(no subject)");
            } else {
                appendQuoted(subject, MAX_SUBJECT_LENGTH_CODE_POINTS);
            }
            text.append(CRLF).append("  ");
            appendEffect(change);
            text.append(": ").append(explainReason(change)).append('.').append(CRLF);
        }
    }

    private void appendEffect(ChangeRecord change) {
        switch (change.getKind()) {
            case CHANGE_KIND_RESTORED -> appendName("Restored to ", Diffs.getToFolder(change));
            case CHANGE_KIND_REMOVED -> appendName("Removed from ", Diffs.getFromFolder(change));
            case CHANGE_KIND_MOVED -> {
                appendName("Moved from ", Diffs.getFromFolder(change));
                appendName(" to ", Diffs.getToFolder(change));
            }
            case CHANGE_KIND_FLAGS -> {
                appendName("In ", Diffs.getToFolder(change));
                appendName(", now marked ", describeFlags(change.getAfter().getFlags()));
                appendName(" instead of ", describeFlags(change.getBefore().getFlags()));
            }
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown change kind " + change.getKindValue());
        }
    }

    private static String describeFlags(FlagSet flags) {
        List<String> words = new ArrayList<>();
        words.add(Flags.hasAny(flags, Flags.SEEN) ? "read" : "unread");
        for (String name : Flags.toNames(Flags.withSystemBits(flags, flags.getSystem() & ~Flags.SEEN))) {
            words.add(name.startsWith("\\") ? name.substring(1).toLowerCase(Locale.ROOT) : name);
        }
        return String.join(", ", words);
    }

    private static String explainReason(ChangeRecord change) {
        return switch (change.getReason()) {
            case CHANGE_REASON_FILTER -> "the mail filter was corrected";
            case CHANGE_REASON_VERB_CANCELLED -> "an earlier action was reversed";
            case CHANGE_REASON_KEPT_SEEN -> "kept instead of removed, since you had seen it";
            case CHANGE_REASON_DELETE_OVERRIDDEN -> "kept, since it may have been deleted by mistake";
            case CHANGE_REASON_FOLDER_DELETED -> "the folder where it belongs was deleted";
            case CHANGE_REASON_NOT_FORWARDED, UNRECOGNIZED ->
                throw new IllegalArgumentException("unknown change reason " + change.getReasonValue());
        };
    }

    private void appendFolder(FolderRecord folder) {
        appendName("* ", folder.getName());
        text.append(" was ").append(Diffs.getName(folder.getKind())).append('.').append(CRLF);
    }

    private void appendName(String prefix, String name) {
        text.append(prefix);
        appendQuoted(name, MAX_NAME_LENGTH_CODE_POINTS);
    }

    private void appendQuoted(String value, int maxCodePoints) {
        String truncated = truncate(value, maxCodePoints);
        text.append('"');
        for (int index = 0; index < truncated.length(); index++) {
            char character = truncated.charAt(index);
            text.append(changesLayout(character) ? ' ' : character);
        }
        text.append('"');
    }

    /** Control characters, the Unicode line and paragraph separators, and bidirectional overrides and isolates. */
    private static boolean changesLayout(char character) {
        return Character.isISOControl(character)
                || (character >= 0x2028 && character <= 0x202e)
                || (character >= 0x2066 && character <= 0x2069);
    }
}
