package org.mailrewind.replay.family;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Deliveries.Placement;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.replay.FragmentedRecord;
import org.mailrewind.replay.FragmentedRecord.Operand;
import org.mailrewind.replay.RecordFragment;
import org.mailrewind.replay.plan.Planner.PlannedDelivery;

/**
 * All that the rules read of an uncancelled record for a family with at most one live message, other than ids and positions.
 *
 * @param images null for a delivery that was discarded live
 * @param namesOtherMessages whether a SetFlags names further messages, which {@link Verbs#isOpening} reads
 * @param delivery null unless the record is the email's first delivery
 */
record FamilyStep(
        RecordFragment action,
        @Nullable RecordFragment namedMessage,
        @Nullable RecordFragment images,
        boolean namesOtherMessages,
        @Nullable Delivery delivery) {
    /** Bounds the memory that a {@link FamilyTrie} retains. */
    private static final int MAX_FRAGMENT_BYTES = 256;

    record Delivery(PlannedDelivery planned, List<Placement> placements) {}

    /** Each replayed record is looked up, and the generated method is several times slower. */
    @Override
    public int hashCode() {
        int hash = 31 * (31 * action.hashCode() + Objects.hashCode(namedMessage)) + Objects.hashCode(images);
        return delivery == null || delivery.placements().isEmpty()
                ? hash
                : hash + delivery.placements().getFirst().folder().hashCode();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof FamilyStep step
                && action.equals(step.action)
                && Objects.equals(namedMessage, step.namedMessage)
                && Objects.equals(images, step.images)
                && namesOtherMessages == step.namesOtherMessages
                && Objects.equals(delivery, step.delivery);
    }

    /** Returns an equivalent record for the email, at the position of its delivery. Only its first image is the email's. */
    HistoryRecord buildRecord(long emailId) {
        List<Operand> operands = new ArrayList<>(2);
        if (images != null) {
            operands.add(new Operand(MessageId.of(emailId, 0).value(), emailId, namedMessage, images));
            if (namesOtherMessages) {
                operands.add(new Operand(MessageId.of(emailId + 1, 0).value(), emailId + 1, namedMessage, images));
            }
        }
        return new FragmentedRecord(action, operands).assembleRecord(emailId, 0, delivery != null);
    }

    /** Returns false for a large step, and for one with a guard, which can hold ids. */
    boolean canMemoize() {
        HistoryRecord record = buildRecord(1);
        return Stream.of(action, namedMessage, images)
                        .allMatch(fragment -> fragment == null || fragment.getBytes().length <= MAX_FRAGMENT_BYTES)
                && record.getImagesList().stream()
                        .noneMatch(pair ->
                                pair.getBefore().hasGuard() || pair.getAfter().hasGuard())
                && record.getVerb().getMessagesList().stream().allMatch(FamilyStep::hasOnlyPlainFields);
    }

    private static boolean hasOnlyPlainFields(NamedMessage named) {
        return named.toBuilder()
                .clearMessageId()
                .clearEmailId()
                .clearObservedFolder()
                .clearBodyShown()
                .build()
                .equals(NamedMessage.getDefaultInstance());
    }

    Stream<String> streamFolders() {
        HistoryRecord record = buildRecord(1);
        List<String> folders = new ArrayList<>();
        for (MessageImages pair : record.getImagesList()) {
            folders.add(pair.getBefore().getFolder());
            folders.add(pair.getAfter().getFolder());
        }
        record.getVerb().getMessagesList().forEach(named -> folders.add(named.getObservedFolder()));
        folders.add(Objects.requireNonNullElse(Verbs.findDestination(record.getVerb()), ""));
        if (delivery != null) {
            delivery.placements().forEach(placement -> folders.add(placement.folder()));
            folders.addAll(List.of(FolderNames.INBOX, FolderNames.JUNK));
        }
        return folders.stream().filter(folder -> !folder.isEmpty());
    }
}
