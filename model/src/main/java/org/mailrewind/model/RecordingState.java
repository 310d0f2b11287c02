package org.mailrewind.model;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.LayoutEvent;
import org.mailrewind.model.proto.LayoutEventKind;
import org.mailrewind.model.proto.MessageImages;

/** Passes one verb's reads and writes to the live state, and adds the images and layout events to its record. */
public final class RecordingState implements MailboxState {
    private static final class Versions {
        final @Nullable Message before;

        @Nullable
        Message after;

        boolean isReturned;

        Versions(@Nullable Message before) {
            this.before = before;
            this.after = before;
        }
    }

    private final MailboxState live;
    private final HistoryRecord.Builder record;
    private final Map<MessageId, Versions> messages = new LinkedHashMap<>();

    public RecordingState(MailboxState live, HistoryRecord.Builder record) {
        this.live = live;
        this.record = record;
    }

    /** Adds the images of every message that the verb read or wrote. */
    public void addImages() {
        for (Versions versions : messages.values()) {
            Message message = versions.after != null ? versions.after : versions.before;
            if (message == null) {
                continue;
            }
            MessageImages.Builder images = MessageImages.newBuilder()
                    .setMessageId(message.id().value())
                    .setEmailId(message.emailId().value())
                    .setReturned(versions.isReturned);
            if (versions.before != null) {
                images.setBefore(versions.before.toImage());
            }
            if (Objects.equals(versions.before, versions.after)) {
                images.setUnchanged(true);
            } else if (versions.after != null) {
                images.setAfter(versions.after.toImage());
            }
            record.addImages(images);
        }
    }

    public void markReturned(MessageId id) {
        loadVersions(id).isReturned = true;
    }

    @Override
    public @Nullable Message getMessage(MessageId id) {
        return loadVersions(id).after;
    }

    @Override
    public void putMessage(Message message) {
        if (record.getVerb().hasCutover()) {
            live.putMessage(message);
            return;
        }
        // The applier reads a message before it changes it, so an id that it has not read is new.
        Versions versions = messages.computeIfAbsent(message.id(), _ -> new Versions(null));
        if (!message.equals(versions.after)) {
            versions.after = message;
            live.putMessage(message);
        }
    }

    @Override
    public void removeMessage(MessageId id) {
        if (!record.getVerb().hasCutover()) {
            loadVersions(id).after = null;
        }
        live.removeMessage(id);
    }

    @Override
    public Collection<MessageId> listMessageIds(String folder) {
        return live.listMessageIds(folder);
    }

    /** Adds no image. A caller must {@linkplain #getMessage read} a member before it changes that one. */
    @Override
    public List<Message> listFamily(Message member) {
        return live.listFamily(member);
    }

    @Override
    public boolean hasFamilyMember(Message member, Predicate<Message> predicate) {
        return live.hasFamilyMember(member, predicate);
    }

    @Override
    public boolean hasMessage(EmailId id) {
        return live.hasMessage(id);
    }

    @Override
    public boolean hasFolder(String name) {
        return live.hasFolder(name);
    }

    @Override
    public void createFolder(String name) {
        live.createFolder(name);
        addEvent(LayoutEventKind.LAYOUT_EVENT_KIND_FOLDER_CREATED, name, "");
    }

    @Override
    public void renameFolder(String source, String destination) {
        live.renameFolder(source, destination);
        addEvent(LayoutEventKind.LAYOUT_EVENT_KIND_FOLDER_RENAMED, source, destination);
    }

    @Override
    public void removeFolder(String name) {
        live.removeFolder(name);
        addEvent(LayoutEventKind.LAYOUT_EVENT_KIND_FOLDER_REMOVED, name, "");
    }

    @Override
    public boolean isSubscribed(String name) {
        return live.isSubscribed(name);
    }

    @Override
    public void setSubscribed(String name, boolean subscribed) {
        if (live.isSubscribed(name) != subscribed) {
            live.setSubscribed(name, subscribed);
            addEvent(
                    subscribed
                            ? LayoutEventKind.LAYOUT_EVENT_KIND_SUBSCRIBED
                            : LayoutEventKind.LAYOUT_EVENT_KIND_UNSUBSCRIBED,
                    name,
                    "");
        }
    }

    @Override
    public boolean isDiscarded(EmailId id) {
        return live.isDiscarded(id);
    }

    @Override
    public void setDiscarded(EmailId id, boolean discarded) {
        live.setDiscarded(id, discarded);
    }

    @Override
    public boolean isDeleted() {
        return live.isDeleted();
    }

    @Override
    public void setDeleted(boolean deleted) {
        if (live.isDeleted() != deleted) {
            live.setDeleted(deleted);
            addEvent(
                    deleted
                            ? LayoutEventKind.LAYOUT_EVENT_KIND_MAILBOX_DELETED
                            : LayoutEventKind.LAYOUT_EVENT_KIND_MAILBOX_RESTORED,
                    "",
                    "");
        }
    }

    @Override
    public long getLastUndo() {
        return live.getLastUndo();
    }

    @Override
    public void setLastUndo(long undo) {
        live.setLastUndo(undo);
    }

    private Versions loadVersions(MessageId id) {
        return messages.computeIfAbsent(id, _ -> new Versions(live.getMessage(id)));
    }

    private void addEvent(LayoutEventKind kind, String name, String newName) {
        record.addLayoutEvents(
                LayoutEvent.newBuilder().setKind(kind).setName(name).setNewName(newName));
    }
}
