package org.mailrewind.replay;

import org.mailrewind.model.proto.LayoutEvent;
import org.mailrewind.model.proto.LayoutEventKind;

/** Operations on the layout events of history records. */
public final class LayoutEvents {
    private LayoutEvents() {}

    /** Returns the event that reverses {@code event}. */
    public static LayoutEvent invert(LayoutEvent event) {
        LayoutEvent.Builder inverse = event.toBuilder();
        switch (event.getKind()) {
            case LAYOUT_EVENT_KIND_FOLDER_CREATED -> inverse.setKind(LayoutEventKind.LAYOUT_EVENT_KIND_FOLDER_REMOVED);
            case LAYOUT_EVENT_KIND_FOLDER_REMOVED -> inverse.setKind(LayoutEventKind.LAYOUT_EVENT_KIND_FOLDER_CREATED);
            case LAYOUT_EVENT_KIND_FOLDER_RENAMED ->
                inverse.setName(event.getNewName()).setNewName(event.getName());
            case LAYOUT_EVENT_KIND_SUBSCRIBED -> inverse.setKind(LayoutEventKind.LAYOUT_EVENT_KIND_UNSUBSCRIBED);
            case LAYOUT_EVENT_KIND_UNSUBSCRIBED -> inverse.setKind(LayoutEventKind.LAYOUT_EVENT_KIND_SUBSCRIBED);
            case LAYOUT_EVENT_KIND_MAILBOX_DELETED ->
                inverse.setKind(LayoutEventKind.LAYOUT_EVENT_KIND_MAILBOX_RESTORED);
            case LAYOUT_EVENT_KIND_MAILBOX_RESTORED ->
                inverse.setKind(LayoutEventKind.LAYOUT_EVENT_KIND_MAILBOX_DELETED);
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown layout event " + event.getKindValue());
        }
        return inverse.build();
    }
}
