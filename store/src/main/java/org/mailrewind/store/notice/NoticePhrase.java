package org.mailrewind.store.notice;

import java.util.Locale;

/** The fixed phrases of a notice, which an operator can replace. Stored wordings depend on the order. */
public enum NoticePhrase {
    RESTORED_COUNT("Messages restored:"),
    MOVED_COUNT("Messages moved:"),
    REMOVED_COUNT("Messages removed:"),
    FLAGS_COUNT("Messages with changed flags:"),
    FOLDER_COUNT("Folder changes:"),
    UNLISTED_COUNT("Further changes, not listed here:"),
    SEEN_HEADING("Messages that you or your mail program had already seen:"),
    UNSEEN_HEADING("Messages that you had not seen yet:"),
    FOLDER_HEADING("Folders:"),
    NO_SUBJECT("(no subject)"),
    SENT_BY("From"),
    RESTORED_TO("Restored to"),
    REMOVED_FROM("Removed from"),
    MOVED_FROM("Moved from"),
    MOVED_TO("to"),
    FLAGS_IN("In"),
    FLAGS_NOW("now marked"),
    FLAGS_BEFORE("instead of"),
    READ("read"),
    UNREAD("unread"),
    ANSWERED("answered"),
    FLAGGED("flagged"),
    DELETED("deleted"),
    DRAFT("draft"),
    REASON_FILTER("the mail filter was corrected"),
    REASON_VERB_CANCELLED("an earlier action was reversed"),
    REASON_KEPT_SEEN("kept instead of removed, since you had seen it"),
    REASON_DELETE_OVERRIDDEN("kept, since it may have been deleted by mistake"),
    REASON_FOLDER_DELETED("the folder where it belongs was deleted"),
    FOLDER_CREATED("was created"),
    FOLDER_REMOVED("was removed"),
    FOLDER_SUBSCRIBED("was subscribed"),
    FOLDER_UNSUBSCRIBED("was unsubscribed"),
    ATTACHMENT("The attached file changes.json lists every change."),
    FOLLOW_UP("""
            We repaired your mailbox and moved some of your messages. Your mail\r
            program then asked to delete them from their old folder. We kept them,\r
            because you may not have read them. To delete one, delete it again."""),
    REASON_NOT_FORWARDED("left as it is"),
    FOLLOW_UP_NOT_FORWARDED("""
            We repaired your mailbox and moved some of your messages. Your mail\r
            program then changed a range of messages in their old folder. We left\r
            the moved ones as they are. If you meant them too, repeat the change."""),
    OFFLINE_CHANGES("If you changed a moved message while offline, check that your change was kept."),
    SCRIPT_HEADING("Your filters:"),
    SCRIPT_REPLACED("was changed back"),
    SCRIPT_ACTIVATED("was switched on"),
    SCRIPT_DEACTIVATED("was switched off"),
    ALREADY_SENT_COUNT("Messages that were sent by mistake and cannot be recalled:"),
    WITHDRAWN_COUNT("Messages that were stopped before they were sent:"),
    SENT_LATE_COUNT("Messages that are now forwarded late:"),
    FORWARD_TO("Forward to"),
    VACATION_TO("Automatic reply to"),
    REJECTION_TO("Rejection to");

    private final String defaultText;

    NoticePhrase(String defaultText) {
        this.defaultText = defaultText;
    }

    /** Returns the English text, which is ASCII. */
    public String getDefaultText() {
        return defaultText;
    }

    /** Returns the name that operators use. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
