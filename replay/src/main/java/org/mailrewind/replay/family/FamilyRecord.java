package org.mailrewind.replay.family;

import java.util.ArrayList;
import java.util.List;
import org.mailrewind.model.Deliveries.Placement;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.ConfirmSeen;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.Family;
import org.mailrewind.model.rules.FamilyVerb;
import org.mailrewind.model.rules.FamilyVerb.Operand;

/** One family's part of a history record. */
final class FamilyRecord {
    final FamilyReplay family;
    final List<MessageImages> images = new ArrayList<>(1);

    /** The indexes of the family's named messages in the verb. */
    final List<Integer> ordinals = new ArrayList<>(1);

    boolean createsEmail;

    /** Where the new plan files the email of a Deliver. */
    List<Placement> placements = List.of();

    /** Whether the verb deletes a message of another family with the same Message-ID, which was kept live. */
    boolean deletesEdition;

    FamilyRecord(FamilyReplay family) {
        this.family = family;
    }

    /** Returns the verb for the rules, given the live family before it. */
    FamilyVerb createVerb(HistoryRecord record, Family live) {
        Verb verb = record.getVerb();
        return new FamilyVerb(
                record.getPosition(),
                verb,
                listOperands(verb, live),
                createsEmail,
                placements,
                verb.hasRestore() ? listRestoredOrdinals(record.getPosition()) : List.of());
    }

    private List<Integer> listRestoredOrdinals(long position) {
        return images.stream()
                .map(image -> new MessageId(image.getMessageId()))
                .filter(id -> id.getPosition() == position)
                .map(MessageId::getOrdinal)
                .toList();
    }

    private List<Operand> listOperands(Verb verb, Family live) {
        if (verb.hasConfirmSeen()) {
            return listCoveredMessages(verb.getConfirmSeen(), live);
        }
        if (ordinals.isEmpty() || (verb.hasAppend() && !FamilyVerb.hasSource(verb))) {
            return List.of();
        }
        List<Operand> operands = new ArrayList<>(ordinals.size());
        for (int ordinal : ordinals) {
            MessageId id = new MessageId(verb.getMessages(ordinal).getMessageId());
            Message message = live.findMessage(id);
            if (message == null) {
                throw new IllegalStateException("the history does not explain message " + id);
            }
            operands.add(Operand.of(verb, ordinal, message));
        }
        return operands;
    }

    private static List<Operand> listCoveredMessages(ConfirmSeen confirmSeen, Family live) {
        return live.listMessages().stream()
                .filter(message -> message.folder().equals(confirmSeen.getFolder())
                        && Flags.hasAny(message.flags(), Flags.SEEN)
                        && !confirmSeen
                                .getExcludedMessageIdsList()
                                .contains(message.id().value()))
                .map(message -> new Operand(message.id(), message.emailId(), 0, message.folder(), false, false))
                .toList();
    }
}
