package org.mailrewind.model.rules;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.mailrewind.model.Deliveries.Placement;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.Verb;

/**
 * One family's share of a verb.
 *
 * @param operands the family's messages that the verb names or covers
 * @param createsEmail whether the email of an Append, Deliver, Cutover or FollowUp belongs to the family
 * @param placements where a Deliver files its email on this timeline
 * @param restoredOrdinals the indexes of the family's messages in a Restore
 */
public record FamilyVerb(
        long position,
        Verb verb,
        List<Operand> operands,
        boolean createsEmail,
        List<Placement> placements,
        List<Integer> restoredOrdinals) {
    /**
     * A named message.
     *
     * @param ordinal its index in the verb, and so the ordinal of its copy
     */
    public record Operand(
            MessageId id, EmailId emailId, int ordinal, String observedFolder, boolean isForwarded, boolean isSkipped) {
        /** Returns the named message at {@code ordinal}, whose state before the verb was {@code live}. */
        public static Operand of(Verb verb, int ordinal, Message live) {
            NamedMessage named = verb.getMessages(ordinal);
            // Release 0.1.0 did not mark its forwarded verbs.
            boolean isForwarded =
                    named.getForwarded() || !named.getObservedFolder().equals(live.folder());
            return new Operand(
                    live.id(), live.emailId(), ordinal, named.getObservedFolder(), isForwarded, named.getSkipped());
        }
    }

    /** Releases before 0.3.0 chose an Append's source by its Message-ID alone, but a client cannot copy what it has not fetched. */
    public static boolean hasSource(Verb append) {
        return append.getMessagesCount() > 0 && append.getMessages(0).getBodyShown();
    }

    public boolean isForwarded() {
        for (int index = 0; index < operands.size(); index++) {
            if (operands.get(index).isForwarded()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code verb} is a Fetch, or adds or removes other flags than \Deleted. */
    static boolean isPlainFlagVerb(Verb verb) {
        SetFlags setFlags = verb.getSetFlags();
        return verb.hasFetch()
                || (verb.hasSetFlags()
                        && setFlags.getOperation() != FlagOperation.FLAG_OPERATION_REPLACE
                        && !Flags.hasAny(setFlags.getFlags(), Flags.DELETED));
    }

    /** Returns the id of the message that a Copy creates from {@code source}. */
    MessageId getCopyId(Operand source) {
        return Verbs.getCopyId(verb.getCopy(), position, source.ordinal());
    }

    Set<MessageId> collectNamedIds() {
        return operands.size() == 1
                ? Set.of(operands.getFirst().id())
                : operands.stream().map(Operand::id).collect(Collectors.toSet());
    }

    FamilyVerb withOperands(List<Operand> newOperands) {
        return new FamilyVerb(position, verb, newOperands, createsEmail, placements, restoredOrdinals);
    }
}
