package org.mailrewind.store.notice;

import java.util.List;
import org.mailrewind.model.WordingLayers;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeReason;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.NoticeChange;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.model.proto.NoticeWording;

/**
 * Writes the readable part of a notice, for a user who knows nothing of undo.
 *
 * <p>Subjects, senders, folder names and keywords come from outside. They appear only inside a line, quoted and
 * truncated, so they cannot form a MIME boundary, a line of their own, or a line over 998 bytes (RFC 5322 2.1.1).
 */
final class NoticeText {
    private static final int MAX_FIELD_CODE_POINTS = 150;
    private static final int MAX_NAME_CODE_POINTS = 60;
    private static final String CRLF = "\r\n";

    /** By bit index in {@link FlagSet#getSystem}. */
    private static final List<NoticePhrase> FLAG_PHRASES = List.of(
            NoticePhrase.READ, NoticePhrase.ANSWERED, NoticePhrase.FLAGGED, NoticePhrase.DELETED, NoticePhrase.DRAFT);

    private static final String FILTER_INTRODUCTION = """
            Our mail filter put some of your messages in the wrong place. We have\r
            corrected it, and the messages are now where they should have been.\r
            """;
    private static final String CLIENT_INTRODUCTION = """
            A mail program changed your mailbox, by mistake or without your\r
            permission. We have reversed those changes.\r
            """;
    private static final String OPERATION_INTRODUCTION = """
            We deleted some of your mail by mistake. We have restored it.\r
            """;
    private static final String GENERAL_INTRODUCTION = "We corrected some earlier changes to your mailbox.\r\n";
    private static final String REASSURANCE = """
            What you did in the meantime is kept, except as listed below.\r
            \r
            If you have questions, reply to this message. We will never ask for\r
            your password.\r
            """;

    private final NoticeRoot root;
    private final NoticeWording wording;
    private final NoticeOutput output;

    NoticeText(NoticeRoot root, NoticeWording wording, NoticeOutput output) {
        this.root = root;
        this.wording = wording;
        this.output = output;
    }

    void write(long unlistedCount) {
        writeIntroduction();
        output.appendAscii(CRLF);
        writeCount(NoticePhrase.RESTORED_COUNT, root.getChangeCounts(ChangeKind.CHANGE_KIND_RESTORED_VALUE));
        writeCount(NoticePhrase.MOVED_COUNT, root.getChangeCounts(ChangeKind.CHANGE_KIND_MOVED_VALUE));
        writeCount(NoticePhrase.REMOVED_COUNT, root.getChangeCounts(ChangeKind.CHANGE_KIND_REMOVED_VALUE));
        writeCount(NoticePhrase.FLAGS_COUNT, root.getChangeCounts(ChangeKind.CHANGE_KIND_FLAGS_VALUE));
        writeCount(NoticePhrase.FOLDER_COUNT, root.getFolderChangeCount());
        if (root.hasUserFilter()) {
            UserFilterNotice.writeText(root.getUserFilter(), output, this::writePhrase);
        }
        writeChanges(NoticePhrase.SEEN_HEADING, true);
        writeChanges(NoticePhrase.UNSEEN_HEADING, false);
        if (root.getListed().getFoldersCount() > 0) {
            writeHeading(NoticePhrase.FOLDER_HEADING);
            for (FolderRecord folder : root.getListed().getFoldersList()) {
                writeFolder(folder);
            }
        }
        output.appendAscii(CRLF);
        if (wording.getMentionsOfflineChanges()
                && root.getFollowUpRevision() == 0
                && root.getChangeCounts(ChangeKind.CHANGE_KIND_MOVED_VALUE) > 0) {
            writePhrase(NoticePhrase.OFFLINE_CHANGES).appendAscii(CRLF);
        }
        writeCount(NoticePhrase.UNLISTED_COUNT, unlistedCount);
        writePhrase(NoticePhrase.ATTACHMENT).appendAscii(CRLF);
    }

    private void writeIntroduction() {
        if (root.getFollowUpRevision() > 0) {
            writeFollowUpIntroduction();
            if (!wording.getText().isEmpty()) {
                output.appendAscii(CRLF).appendVerbatim(wording.getText());
            }
        } else if (!wording.getText().isEmpty()) {
            output.appendVerbatim(wording.getText());
        } else {
            output.appendAscii(
                    switch (wording.getRepairKind()) {
                        case REPAIR_KIND_FILTER -> FILTER_INTRODUCTION;
                        case REPAIR_KIND_CANCELLED_CLIENT -> CLIENT_INTRODUCTION;
                        case REPAIR_KIND_CANCELLED_OPERATION -> OPERATION_INTRODUCTION;
                        case REPAIR_KIND_GENERAL -> GENERAL_INTRODUCTION;
                        case UNRECOGNIZED -> throw new IllegalArgumentException("unknown repair kind");
                    });
            output.appendAscii(REASSURANCE);
        }
    }

    /** Explains each of the two kinds of record that the text lists. */
    private void writeFollowUpIntroduction() {
        List<NoticeChange> changes = root.getListed().getChangesList();
        long unforwardedCount = changes.stream()
                .filter(change -> change.getChange().getReason() == ChangeReason.CHANGE_REASON_NOT_FORWARDED)
                .count();
        if (unforwardedCount == 0 || unforwardedCount < changes.size()) {
            writePhrase(NoticePhrase.FOLLOW_UP).appendAscii(unforwardedCount == 0 ? CRLF : CRLF + CRLF);
        }
        if (unforwardedCount > 0) {
            writePhrase(NoticePhrase.FOLLOW_UP_NOT_FORWARDED).appendAscii(CRLF);
        }
    }

    private void writeCount(NoticePhrase label, long count) {
        if (count > 0) {
            writePhrase(label).appendAscii(" ").appendNumber(count, 1).appendAscii(CRLF);
        }
    }

    private void writeHeading(NoticePhrase heading) {
        output.appendAscii(CRLF);
        writePhrase(heading).appendAscii(CRLF);
    }

    private void writeChanges(NoticePhrase heading, boolean isCompensation) {
        boolean needsHeading = true;
        for (NoticeChange change : root.getListed().getChangesList()) {
            if (change.getChange().getCompensation() == isCompensation) {
                if (needsHeading) {
                    writeHeading(heading);
                    needsHeading = false;
                }
                writeEmail(change.getEmail());
                writeEffect(change.getChange());
                output.appendAscii(": ");
                writePhrase(getReasonPhrase(change.getChange())).appendAscii(".\r\n");
            }
        }
    }

    private void writeEmail(EmailDescription email) {
        output.appendAscii("* ");
        if (email.getSubject().isEmpty()) {
            writePhrase(NoticePhrase.NO_SUBJECT);
        } else {
            output.appendQuoted(email.getSubject(), MAX_FIELD_CODE_POINTS);
        }
        output.appendAscii("\r\n  ");
        if (!email.getSender().isEmpty()) {
            writePhrase(NoticePhrase.SENT_BY).appendAscii(" ");
            output.appendQuoted(email.getSender(), MAX_FIELD_CODE_POINTS).appendAscii(", ");
        }
        NoticeDates.writeReadable(email.getDateSeconds(), output);
        output.appendAscii(CRLF);
    }

    private void writeEffect(ChangeRecord change) {
        String fromFolder = change.getBefore().getFolder();
        String toFolder = change.getAfter().getFolder();
        switch (change.getKind()) {
            case CHANGE_KIND_RESTORED -> writeName("  ", NoticePhrase.RESTORED_TO, toFolder);
            case CHANGE_KIND_REMOVED -> writeName("  ", NoticePhrase.REMOVED_FROM, fromFolder);
            case CHANGE_KIND_MOVED -> {
                writeName("  ", NoticePhrase.MOVED_FROM, fromFolder);
                writeName(" ", NoticePhrase.MOVED_TO, toFolder);
            }
            case CHANGE_KIND_FLAGS -> {
                writeName("  ", NoticePhrase.FLAGS_IN, toFolder);
                writeName(
                        ", ",
                        NoticePhrase.FLAGS_NOW,
                        describeFlags(change.getAfter().getFlags()));
                writeName(
                        "\r\n  ",
                        NoticePhrase.FLAGS_BEFORE,
                        describeFlags(change.getBefore().getFlags()));
            }
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown change kind " + change.getKindValue());
        }
    }

    private String describeFlags(FlagSet flags) {
        StringBuilder words = new StringBuilder();
        if ((flags.getSystem() & 1) == 0) {
            words.append(", ").append(getPhraseText(NoticePhrase.UNREAD));
        }
        for (int bitIndex = 0; bitIndex < FLAG_PHRASES.size(); bitIndex++) {
            if ((flags.getSystem() & (1 << bitIndex)) != 0) {
                words.append(", ").append(getPhraseText(FLAG_PHRASES.get(bitIndex)));
            }
        }
        for (String keyword : flags.getKeywordsList()) {
            words.append(", ").append(keyword);
        }
        return words.substring(2);
    }

    private static NoticePhrase getReasonPhrase(ChangeRecord change) {
        return switch (change.getReason()) {
            case CHANGE_REASON_FILTER -> NoticePhrase.REASON_FILTER;
            case CHANGE_REASON_VERB_CANCELLED -> NoticePhrase.REASON_VERB_CANCELLED;
            case CHANGE_REASON_KEPT_SEEN -> NoticePhrase.REASON_KEPT_SEEN;
            case CHANGE_REASON_DELETE_OVERRIDDEN -> NoticePhrase.REASON_DELETE_OVERRIDDEN;
            case CHANGE_REASON_FOLDER_DELETED -> NoticePhrase.REASON_FOLDER_DELETED;
            case CHANGE_REASON_NOT_FORWARDED -> NoticePhrase.REASON_NOT_FORWARDED;
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown change reason " + change.getReasonValue());
        };
    }

    private void writeFolder(FolderRecord folder) {
        output.appendAscii("* ")
                .appendQuoted(folder.getName(), MAX_FIELD_CODE_POINTS)
                .appendAscii(" ");
        writePhrase(
                switch (folder.getKind()) {
                    case FOLDER_CHANGE_KIND_CREATED -> NoticePhrase.FOLDER_CREATED;
                    case FOLDER_CHANGE_KIND_REMOVED -> NoticePhrase.FOLDER_REMOVED;
                    case FOLDER_CHANGE_KIND_SUBSCRIBED -> NoticePhrase.FOLDER_SUBSCRIBED;
                    case FOLDER_CHANGE_KIND_UNSUBSCRIBED -> NoticePhrase.FOLDER_UNSUBSCRIBED;
                    case UNRECOGNIZED -> throw new IllegalArgumentException("unknown folder change kind");
                });
        output.appendAscii(".\r\n");
    }

    private void writeName(String separator, NoticePhrase label, String name) {
        output.appendAscii(separator);
        writePhrase(label).appendAscii(" ").appendQuoted(name, MAX_NAME_CODE_POINTS);
    }

    private NoticeOutput writePhrase(NoticePhrase phrase) {
        return wording.getPhrasesCount() == 0
                ? output.appendAscii(phrase.getDefaultText())
                : output.appendVerbatim(getPhraseText(phrase));
    }

    @SuppressWarnings("EnumOrdinal")
    private String getPhraseText(NoticePhrase phrase) {
        String replacement = WordingLayers.getPhrase(wording, phrase.ordinal());
        return replacement.isEmpty() ? phrase.getDefaultText() : replacement;
    }
}
