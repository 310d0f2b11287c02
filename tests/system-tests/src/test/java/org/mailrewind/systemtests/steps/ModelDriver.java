package org.mailrewind.systemtests.steps;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.mailrewind.systemtests.reference.Contents;
import org.mailrewind.systemtests.reference.Entry.Named;
import org.mailrewind.systemtests.reference.Filter;
import org.mailrewind.systemtests.reference.MessageKey;
import org.mailrewind.systemtests.reference.Placement;
import org.mailrewind.systemtests.reference.ReferenceMailbox;
import org.mailrewind.systemtests.reference.Repair;
import org.mailrewind.systemtests.reference.Rule;
import org.mailrewind.systemtests.reference.Verb;

/** Sends the requests to the reference model. */
public final class ModelDriver implements MailboxDriver {
    private final ReferenceMailbox model;
    private final UidOrders uidOrders;
    private final Map<Email, Long> deliveredIds = new HashMap<>();
    private final Map<Long, Integer> numbersByEmailId = new HashMap<>();
    private String client = "";
    private long position;
    private long undoCount;

    public ModelDriver(Set<Rule> disabledRules) {
        this(disabledRules, new UidOrders());
    }

    public ModelDriver(Set<Rule> disabledRules, UidOrders uidOrders) {
        this.uidOrders = uidOrders;
        model = new ReferenceMailbox(_ -> ++position, disabledRules, true);
    }

    public ModelDriver() {
        this(Set.of());
    }

    @Override
    public Contents readContents() {
        return model.getContents();
    }

    @Override
    public void setClient(String address) {
        client = address;
    }

    @Override
    public long deliverEmail(Email email, Filter filter) {
        long emailId =
                model.deliverEmail(deliveredIds.getOrDefault(email, 0L), email, new Filter.Header(0, 0), 0, filter);
        deliveredIds.put(email, emailId);
        numbersByEmailId.put(emailId, email.number());
        return emailId;
    }

    @Override
    public long appendEmail(Email email, Verb.Append verb) {
        List<Named> candidates = readContents().messages().keySet().stream()
                .map(model::nameMessage)
                .filter(named -> numbersByEmailId.getOrDefault(named.emailId(), 0) == email.number())
                .toList();
        boolean hasSource = candidates.size() == 1
                && model.isBodyShown(candidates.getFirst().key());
        long emailId = model.appendEmail(client, verb, email, hasSource ? candidates : List.of());
        numbersByEmailId.put(emailId, email.number());
        return emailId;
    }

    @Override
    public void executeVerb(Verb verb, List<Named> messages, boolean wasCopied) {
        if (verb instanceof Verb.Fetch(boolean includesBody)) {
            model.showMessages(client, messages.stream().map(Named::key).toList(), includesBody);
            return;
        }
        Set<MessageKey> skipped = messages.stream()
                .filter(named -> named.isForwarded() && verb.addsFlag(Placement.DELETED))
                .map(Named::key)
                .filter(key -> !model.isCopiedAndHasOtherMessage(key, wasCopied))
                .collect(Collectors.toSet());
        model.logClientVerb(client, verb, verb.isRemoval() ? uidOrders.sortRemoval(messages) : messages, skipped);
    }

    @Override
    public long purgeFolder(String folder) {
        List<Named> messages = readContents().messages().keySet().stream()
                .map(model::nameMessage)
                .filter(named -> named.observedFolder().equals(folder))
                .toList();
        return model.logOperatorVerb(position + 1, new Verb.Purge(), uidOrders.sortRemoval(messages))
                .operationId();
    }

    @Override
    public long createPoint() {
        return position;
    }

    @Override
    public Repair runUndo(UndoRequest request) {
        Repair repair = new Repair(
                ++undoCount,
                request.rewindPosition(),
                0,
                request.untilPosition(),
                request.filter(),
                0,
                request.cancelledOperations(),
                request.cancelledClients(),
                request.revertedRepairs());
        model.cutOver(repair);
        return repair;
    }

    /** The model keeps its history, because expiry must change no result. */
    @Override
    public void expireHistory() {}
}
