package org.mailrewind.systemtests.property;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.ShardView;
import org.mailrewind.systemtests.property.Observation.FolderUid;
import org.mailrewind.systemtests.property.UndoPlan.KnownPoint;
import org.mailrewind.systemtests.reference.Contents;
import org.mailrewind.systemtests.reference.Entry.Named;
import org.mailrewind.systemtests.reference.Filter;
import org.mailrewind.systemtests.reference.Repair;
import org.mailrewind.systemtests.reference.Verb;
import org.mailrewind.systemtests.steps.MailboxDriver;
import org.mailrewind.systemtests.steps.UidOrders;

/** Sends the steps' requests to a new mailbox of a real shard. It does not use the reference model. */
final class ShardDriver implements MailboxDriver {
    private final SteppedShard shard;
    private final Operator operator;
    private final UidOrders uidOrders;
    private final String address;
    private final Map<Long, KnownPoint> pointsByPosition = new HashMap<>();
    private final Map<Named, FolderUid> retiredUids = new HashMap<>();
    private Observation observation;
    private String client = "";

    ShardDriver(SteppedShard shard, Operator operator, UidOrders uidOrders) {
        this.uidOrders = uidOrders;
        this.shard = shard;
        this.operator = operator;
        address = "user" + shard.getPosition() + "@example.org";
        operator.createMailbox(address);
        readObservation();
    }

    @Override
    public Contents readContents() {
        return observation.contents();
    }

    @Override
    public void setClient(String clientAddress) {
        client = clientAddress;
    }

    @Override
    public long deliverEmail(Email email, Filter filter) {
        operator.activateFilter(filter);
        return call(Requests.createDelivery(address, createContent(email), email.toString()))
                .getDelivered()
                .getEmailId();
    }

    @Override
    public long appendEmail(Email email, Verb.Append verb) {
        call(Requests.createAppend(verb, createContent(email)));
        return observation
                .listFolder(observation.folders().get(verb.destination()).id())
                .lastEntry()
                .getValue()
                .position();
    }

    @Override
    public void executeVerb(Verb verb, List<Named> messages, boolean wasCopied) {
        List<FolderUid> uids = messages.stream()
                .map(named -> named.isForwarded()
                        ? retiredUids.get(named)
                        : observation.uids().get(named.key()))
                .toList();
        if (verb.isRemoval()) {
            uidOrders.recordRemoval(uids.stream().map(FolderUid::uid).toList());
        }
        Selection.Builder selection = Selection.newBuilder()
                .setFolderId(uids.isEmpty() ? 0 : uids.getFirst().folderId())
                .setUids(UidSet.of(uids.stream().mapToLong(FolderUid::uid).toArray())
                        .toProto());
        if (wasCopied) {
            selection.setCopiedUids(selection.getUids());
        }
        call(Requests.createRequest(verb, selection.build()));
    }

    @Override
    public long purgeFolder(String folder) {
        uidOrders.recordRemoval(observation.contents().messages().entrySet().stream()
                .filter(entry -> entry.getValue().folder().equals(folder))
                .map(Map.Entry::getKey)
                .sorted()
                .map(key -> observation.uids().get(key).uid())
                .toList());
        long operationId = operator.purgeFolder(folder, address);
        readObservation();
        return operationId;
    }

    @Override
    public long createPoint() {
        KnownPoint point = operator.createTimePoint();
        pointsByPosition.put(point.position(), point);
        return point.position();
    }

    @Override
    public Repair runUndo(UndoRequest request) {
        Observation before = observation;
        Repair repair = operator.runAndVerifyUndo(new UndoPlan(
                pointsByPosition.get(request.rewindPosition()),
                UndoScope.newBuilder().addAddresses(address).build(),
                request.filter(),
                null,
                pointsByPosition.get(request.untilPosition()),
                request.cancelledOperations(),
                request.cancelledClients(),
                request.revertedRepairs()));
        readObservation();
        before.contents().messages().forEach((key, message) -> {
            if (!before.uids().get(key).equals(observation.uids().get(key))) {
                retiredUids.put(
                        new Named(key, message.emailId(), message.folder(), true),
                        before.uids().get(key));
            }
        });
        return repair;
    }

    @Override
    public void expireHistory() {
        operator.expireHistory(operator.createTimePoint());
        readObservation();
    }

    private MailboxResponse call(MailboxRequest.Builder request) {
        MailboxResponse response = shard.call(request.setAddress(address).setClientAddress(client));
        if (response.hasFailure()) {
            throw new AssertionError(request + " failed: " + response.getFailure());
        }
        readObservation();
        return response;
    }

    private void readObservation() {
        try (ShardView view = shard.openView()) {
            observation = Observation.read(view.findMailbox(MailboxId.of(new Address(address))));
        }
    }

    private static EmailContent createContent(Email email) {
        return Requests.createContent(email.number(), new Filter.Header(0, 0), "Edition " + email.edition());
    }
}
