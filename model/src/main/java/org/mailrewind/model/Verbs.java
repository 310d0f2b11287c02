package org.mailrewind.model;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Copy;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.Verb;

/** Classifies verbs. */
public final class Verbs {
    private Verbs() {}

    /** Returns the id of the email that the delivery at {@code position} files. */
    public static EmailId getEmailId(long position, Deliver deliver) {
        return new EmailId(deliver.getRepeatOf() == 0 ? position : deliver.getRepeatOf());
    }

    /** Returns the id of the message that the verb at {@code position} creates from its named message at {@code index}. */
    public static MessageId getCopyId(Copy copy, long position, int index) {
        return copy.getCopyIdsCount() == 0 ? MessageId.of(position, index) : new MessageId(copy.getCopyIds(index));
    }

    /** Returns whether a mail client issues the verb, which makes the messages that it names or creates seen. */
    public static boolean isClientVerb(Verb verb) {
        return switch (verb.getActionCase()) {
            case APPEND,
                    FETCH,
                    SET_FLAGS,
                    CONFIRM_SEEN,
                    COPY,
                    MOVE,
                    EXPUNGE,
                    CREATE_FOLDER,
                    RENAME_FOLDER,
                    DELETE_FOLDER,
                    CHANGE_SCRIPT,
                    SUBSCRIBE -> true;
            case DELIVER, PURGE, RESTORE, DELETE_MAILBOX, CUTOVER, FOLLOW_UP, ADOPT_GUARDS, ACTION_NOT_SET -> false;
        };
    }

    public static boolean isCancellable(Verb verb) {
        return (isClientVerb(verb) && !verb.hasFetch())
                || verb.hasPurge()
                || verb.hasRestore()
                || verb.hasDeleteMailbox();
    }

    /** Returns the name that operators see, such as {@code SetFlags}. */
    public static String getName(Verb verb) {
        return verb.getActionCase() == Verb.ActionCase.ACTION_NOT_SET
                ? "Unknown"
                : Verb.getDescriptor()
                        .findFieldByNumber(verb.getActionCase().getNumber())
                        .getMessageType()
                        .getName();
    }

    public static boolean isRemoval(Verb verb) {
        return verb.hasExpunge() || verb.hasDeleteFolder() || verb.hasPurge();
    }

    /** Returns whether the verb adds \Deleted, moves to a disposal folder, or is a removal. */
    public static boolean isDeletion(Verb verb) {
        return isRemoval(verb)
                || addsAny(verb.getSetFlags(), Flags.DELETED)
                || (verb.hasMove() && DisposalFolders.contains(verb.getMove().getDestination()));
    }

    /** Returns whether the verb marks the one message as read whose body its session has just fetched. */
    public static boolean isOpening(Verb verb) {
        SetFlags setFlags = verb.getSetFlags();
        return setFlags.getBodyFetched()
                && verb.getMessagesCount() == 1
                && !setFlags.getSplit()
                && addsAny(setFlags, Flags.SEEN)
                && !addsAny(setFlags, Flags.DELETED);
    }

    /** A replacing write counts as adding each flag that it lists. */
    public static boolean addsAny(SetFlags setFlags, int systemBits) {
        return setFlags.getOperation() != FlagOperation.FLAG_OPERATION_REMOVE
                && Flags.hasAny(setFlags.getFlags(), systemBits);
    }

    /** Returns the destination of a Move, Copy, Append or Restore, and otherwise null. */
    public static @Nullable String findDestination(Verb verb) {
        return switch (verb.getActionCase()) {
            case MOVE -> verb.getMove().getDestination();
            case COPY -> verb.getCopy().getDestination();
            case APPEND -> verb.getAppend().getFolder();
            case RESTORE -> verb.getRestore().getDestination();
            default -> null;
        };
    }
}
