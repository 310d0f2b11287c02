package org.mailrewind.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Append;
import org.mailrewind.model.proto.DeleteFolder;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.FollowUp;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.RenameFolder;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;

/**
 * Applies verbs to one mailbox. Live traffic (through {@link HistoryRecorder}) and replay both use this class, so a
 * verb means the same on every timeline. It is deterministic, and no verb fails: the shard refuses a request, for
 * quota or any other cause, before it becomes a verb.
 */
public final class VerbApplier {
    private static final FlagSet NOTICE_FLAGS =
            FlagSet.newBuilder().addKeywords(Flags.UNDO_NOTICE_KEYWORD).build();

    private final UndoRules rules;
    private final MailboxState state;
    private final RuleListener listener;

    public VerbApplier(UndoRules rules, MailboxState state, RuleListener listener) {
        this.rules = rules;
        this.state = state;
        this.listener = listener;
    }

    /** Applies the verb at {@code position}. A Cutover's diff is not part of this: see {@link DiffApplier}. */
    public void apply(long position, Verb verb) {
        List<NamedMessage> messages = verb.getMessagesList();
        switch (verb.getActionCase()) {
            case DELIVER ->
                deliver(position, verb.getDeliver(), verb.getDeliver().getVerdict());
            case APPEND -> append(position, verb.getAppend(), messages);
            case FETCH -> messages.forEach(this::fetch);
            case SET_FLAGS -> messages.forEach(named -> setFlags(named, verb.getSetFlags(), messages.size()));
            case COPY -> copy(position, messages, verb.getCopy().getDestination());
            case MOVE -> messages.forEach(named -> move(named, verb.getMove().getDestination()));
            case EXPUNGE -> messages.forEach(this::expunge);
            case CREATE_FOLDER -> ensureFolder(verb.getCreateFolder().getName());
            case RENAME_FOLDER -> renameFolder(verb.getRenameFolder());
            case DELETE_FOLDER -> deleteFolder(verb.getDeleteFolder(), messages);
            case SUBSCRIBE ->
                state.setSubscribed(
                        verb.getSubscribe().getName(), verb.getSubscribe().getSubscribed());
            case PURGE -> messages.forEach(this::purge);
            case DELETE_MAILBOX -> state.setDeleted(true);
            case CUTOVER -> {
                state.setLastUndo(verb.getCutover().getUndo());
                if (verb.getCutover().getHasNotice()) {
                    state.putMessage(createNotice(position));
                }
            }
            case FOLLOW_UP -> followUp(position, verb.getFollowUp());
            case ACTION_NOT_SET ->
                throw new IllegalArgumentException("the verb at " + position + " has no known action");
        }
    }

    /** Applies a delivery with {@code verdict} instead of the recorded one. */
    public void deliver(long position, Deliver deliver, Verdict verdict) {
        EmailId emailId = Verbs.getEmailId(position, deliver);
        boolean isRepeat = deliver.getRepeatOf() != 0;
        if (isRepeat && !state.isDiscarded(emailId)) {
            return;
        }
        List<String> folders = new ArrayList<>(verdict.getTargetsCount());
        List<FlagSet> flags = new ArrayList<>(verdict.getTargetsCount());
        for (Target target : verdict.getTargetsList()) {
            String folder = rules.resolveTarget(target, verdict, state);
            FlagSet targetFlags = Flags.remove(target.getFlags(), NOTICE_FLAGS);
            int index = folders.indexOf(folder);
            if (index < 0) {
                folders.add(folder);
                flags.add(targetFlags);
            } else {
                flags.set(index, targetFlags);
            }
        }
        int[] ordinals = rules.assignOrdinals(folders, deliver.getFoldersList());
        for (int index = 0; index < ordinals.length; index++) {
            ensureFolder(folders.get(index));
            MessageId id = MessageId.of(emailId.value(), ordinals[index]);
            state.putMessage(new Message(id, emailId, folders.get(index), flags.get(index), false, 0));
        }
        if (folders.isEmpty() != isRepeat) {
            state.setDiscarded(emailId, folders.isEmpty());
        }
        listener.onDelivered(folders);
    }

    /** Returns the message that the Cutover or FollowUp at {@code position} creates. */
    public static Message createNotice(long position) {
        return new Message(MessageId.of(position, 0), new EmailId(position), FolderNames.INBOX, NOTICE_FLAGS, false, 0);
    }

    private void append(long position, Append append, List<NamedMessage> sources) {
        for (NamedMessage source : sources) {
            useAsCopySource(source, append.getFolder());
        }
        String folder = prepareDestination(append.getFolder());
        state.putMessage(
                new Message(MessageId.of(position, 0), new EmailId(position), folder, append.getFlags(), true, 0));
    }

    private void fetch(NamedMessage named) {
        Message message = loadOrReinstate(named);
        if (message != null) {
            state.putMessage(message);
        }
    }

    private void setFlags(NamedMessage named, SetFlags setFlags, int namedCount) {
        Message message = loadOrReinstate(named);
        if (message == null) {
            return;
        }
        FlagSet flags = Flags.apply(message.flags(), setFlags.getOperation(), setFlags.getFlags());
        if (UndoRules.addsAny(setFlags, Flags.DELETED)) {
            if (skipsDeletion(message, named) && !Flags.hasAny(message.flags(), Flags.DELETED)) {
                flags = Flags.withSystemBits(flags, flags.getSystem() & ~Flags.DELETED);
            }
        } else if (namedCount == 1 && !setFlags.getSplit() && UndoRules.addsAny(setFlags, Flags.SEEN)) {
            message = markIfDisplaced(message, named, Handling.OPENED);
        }
        if (rules.returnsAfterSetFlags(message, named, setFlags)) {
            message = message.withFolder(prepareDestination(named.getObservedFolder()));
        }
        state.putMessage(message.withFlags(flags));
    }

    private void copy(long position, List<NamedMessage> sources, String destination) {
        for (int ordinal = 0; ordinal < sources.size(); ordinal++) {
            Message source = useAsCopySource(sources.get(ordinal), destination);
            if (source != null) {
                String folder = prepareDestination(destination);
                state.putMessage(new Message(
                        MessageId.of(position, ordinal), source.emailId(), folder, source.flags(), true, 0));
            }
        }
    }

    private @Nullable Message useAsCopySource(NamedMessage named, String destination) {
        Message source = loadOrReinstate(named);
        if (source == null) {
            return null;
        }
        if (!FolderNames.isJunkOrTrash(destination)) {
            source = markIfDisplaced(source, named, Handling.COPIED);
        }
        if (rules.returnsAfterCopy(source, named, destination)) {
            source = source.withFolder(prepareDestination(named.getObservedFolder()));
        }
        state.putMessage(source);
        return source;
    }

    private void move(NamedMessage named, String destination) {
        Message message = loadOrReinstate(named);
        if (message == null) {
            return;
        }
        if (!(FolderNames.isJunkOrTrash(destination) && skipsDeletion(message, named))) {
            message = message.withFolder(prepareDestination(rules.chooseMoveDestination(message, named, destination)));
        }
        state.putMessage(message);
    }

    private void expunge(NamedMessage named) {
        Message message = state.getMessage(new MessageId(named.getMessageId()));
        if (message == null) {
            return;
        }
        if (rules.isExpunged(message.flags())) {
            state.removeMessage(message.id());
        } else {
            state.putMessage(message.withSeen());
            listener.onRemovalRefused(message.id());
        }
    }

    private void purge(NamedMessage named) {
        Message message = state.getMessage(new MessageId(named.getMessageId()));
        if (message == null) {
            return;
        }
        if (rules.isPurged(message, named)) {
            state.removeMessage(message.id());
        } else {
            listener.onRemovalRefused(message.id());
        }
    }

    private void renameFolder(RenameFolder rename) {
        if (!state.hasFolder(rename.getSource())) {
            ensureFolder(rename.getDestination());
        } else if (!state.hasFolder(rename.getDestination())) {
            state.renameFolder(rename.getSource(), rename.getDestination());
        } else if (!rename.getSource().equals(rename.getDestination())) {
            state.mergeFolder(rename.getSource(), rename.getDestination());
        }
    }

    private void deleteFolder(DeleteFolder delete, List<NamedMessage> messages) {
        for (NamedMessage named : messages) {
            Message message = state.getMessage(new MessageId(named.getMessageId()));
            if (message == null) {
                continue;
            }
            if (skipsDeletion(message, named)) {
                state.putMessage(message.withSeen());
            } else {
                state.removeMessage(message.id());
            }
        }
        if (!delete.getPartial() && state.hasFolder(delete.getName())) {
            state.mergeFolder(delete.getName(), rules.getOrphanDestination());
        }
    }

    private void followUp(long position, FollowUp followUp) {
        if (followUp.getReplacedMessageId() != 0) {
            MessageId replacedId = new MessageId(followUp.getReplacedMessageId());
            if (state.getMessage(replacedId) != null) {
                state.removeMessage(replacedId);
            }
        }
        state.putMessage(createNotice(position));
    }

    /** Returns the named message, marked as seen. The caller stores it. */
    private @Nullable Message loadOrReinstate(NamedMessage named) {
        MessageId id = new MessageId(named.getMessageId());
        Message message = state.getMessage(id);
        if (message != null) {
            return message.withSeen();
        }
        if (!rules.reinstatesMissingMessage()) {
            return null;
        }
        EmailId emailId = new EmailId(named.getEmailId());
        state.setDiscarded(emailId, false);
        listener.onReinstated(id);
        return new Message(id, emailId, FolderNames.JUNK, Flags.NONE, true, 0);
    }

    /** A skip that a forwarded verb recorded holds on every timeline, because the user has been told of it. */
    private boolean skipsDeletion(Message message, NamedMessage named) {
        boolean skipped = named.getSkipped() || rules.isProtected(message, named, state.getLastUndo());
        if (skipped) {
            listener.onProtected(message.id());
        }
        return skipped;
    }

    private Message markIfDisplaced(Message message, NamedMessage named, int mark) {
        return UndoRules.isDisplaced(message, named)
                ? message.withHandling(Handling.addMark(message.handling(), state.getLastUndo(), mark))
                : message;
    }

    private String prepareDestination(String destination) {
        String folder = rules.resolveDestination(destination, state);
        ensureFolder(folder);
        return folder;
    }

    private void ensureFolder(String name) {
        if (!state.hasFolder(name)) {
            state.createFolder(name);
        }
    }
}
