package org.mailrewind.model;

/** A part of a mailbox's state on which a verb's effect can depend. {@link VerbDefinition} lists them per verb. */
public enum VerbInput {
    /**
     * The messages that the verb names or creates: their existence, folders, flags, interaction flags and
     * {@link ReplayMarks}. Each has an image in the verb's history record.
     */
    OWN_MESSAGES,

    /** The existence of the folders into which the verb puts its own messages. Each is in an after-image. */
    DESTINATION_FOLDERS,

    /** The surplus, spare and fallback messages of the emails of the verb's own messages. They have no image in its record. A spare one is read only for a displaced message, so it needs no check of its own. */
    SURPLUS_MESSAGES,

    /** The existence of each folder that a verdict targets. */
    TARGET_FOLDERS,

    /** Whether the email that a repeat delivers again is discarded. A first delivery does not read this. */
    DISCARD_MARK,

    /** Anything else, such as the list of folders, a folder's contents or the subscriptions. */
    WHOLE_MAILBOX
}
