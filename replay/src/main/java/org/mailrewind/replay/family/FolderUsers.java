package org.mailrewind.replay.family;

import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import org.mailrewind.model.Deliveries.Placement;
import org.mailrewind.model.Message;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.ReplaySource;

/** Rule 2: finds the emails that use a differing folder as a live folder, home, target, observed folder or destination. */
final class FolderUsers {
    private final ReplayContext context;
    private final boolean includesUnrecordedMessages;
    private Map<String, Long> startsByFolder = Map.of();

    /** @param includesUnrecordedMessages whether to find also the messages that no record since the folder's start has an image of */
    FolderUsers(ReplayContext context, boolean includesUnrecordedMessages) {
        this.context = context;
        this.includesUnrecordedMessages = includesUnrecordedMessages;
    }

    /** Adds the users to the planner's differences. The previous call covered the records up to {@code previousPosition}. */
    void addAffectedEmails(Map<String, Long> starts, long previousPosition, ReplaySource source) {
        if (starts.isEmpty()) {
            return;
        }
        boolean hasNewFolders = !starts.equals(startsByFolder);
        startsByFolder = starts;
        source.visitRecords(
                hasNewFolders ? Collections.min(starts.values()) - 1 : previousPosition, this::examineRecord);
        if (hasNewFolders && includesUnrecordedMessages) {
            for (String folder : source.getFolderNames()) {
                if (source.mayHaveGuards() || starts.containsKey(folder)) {
                    source.forEachMessage(folder, message -> examineMessage(message, Long.MAX_VALUE));
                }
            }
        }
    }

    private void examineRecord(RecordOutline outline) {
        long position = outline.getPosition();
        if (outline.getAction() == Verb.ActionCase.DELIVER) {
            DeliveryOutline delivery = outline.readDelivery();
            for (Placement placement : context.planner.findPlacements(delivery)) {
                addIfUsed(placement.folder(), delivery.getEmailId().value(), position);
            }
        }
        // Before the first cutover, every observed folder and destination is the folder of an image.
        if (!outline.followsCutover()
                && outline.getAction() != Verb.ActionCase.CUTOVER
                && outline.testAllFolders(folder -> !startsByFolder.containsKey(folder))) {
            return;
        }
        for (MessageImages images : outline.parseImages()) {
            examineMessage(Message.fromImage(images.getMessageId(), images.getEmailId(), images.getBefore()), position);
            examineMessage(Message.fromImage(images.getMessageId(), images.getEmailId(), images.getAfter()), position);
        }
        Verb verb = outline.parseRecord().getVerb();
        for (NamedMessage named : verb.getMessagesList()) {
            addIfUsed(named.getObservedFolder(), named.getEmailId(), position);
            addIfUsed(Objects.requireNonNullElse(Verbs.findDestination(verb), ""), named.getEmailId(), position);
        }
    }

    private void examineMessage(Message message, long position) {
        long emailId = message.emailId().value();
        addIfUsed(message.folder(), emailId, position);
        if (message.guard() != null) {
            addIfUsed(context.planner.getLiveLayout().findHomeName(message.guard()), emailId, position);
            context.links.addGuardLink(emailId, message.guard().familyId());
        }
    }

    private void addIfUsed(String folder, long emailId, long position) {
        Long start = startsByFolder.get(folder);
        if (start != null && start <= position) {
            context.planner.getDifferences().addEmail(emailId, start);
        }
    }
}
