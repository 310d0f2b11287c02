package org.mailrewind.replay.family;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Deliveries.Placement;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.replay.FragmentedRecord;
import org.mailrewind.replay.FragmentedRecord.Operand;
import org.mailrewind.replay.LiveImages;
import org.mailrewind.replay.RecordFragment;
import org.mailrewind.replay.plan.Planner.PlannedDelivery;

/** All that the rules read of an uncancelled record for a family with at most one live message, other than ids and positions. */
sealed interface FamilyStep {
    /** Bounds the memory that a {@link FamilyTrie} retains. */
    int MAX_RECORD_BYTES = 512;

    /**
     * The email's first delivery.
     *
     * @param images null if it was discarded live
     */
    record DeliveryStep(
            RecordFragment action, @Nullable RecordFragment images, PlannedDelivery planned, List<Placement> placements)
            implements FamilyStep {
        @Override
        public HistoryRecord buildRecord(long emailId) {
            List<Operand> operands = images == null ? List.of() : List.of(createOperand(emailId, null, images));
            return new FragmentedRecord(action, operands).assembleRecord(emailId, 0, true);
        }
    }

    /**
     * A client's verb on the message.
     *
     * @param namesOtherMessages whether a SetFlags names further messages, which {@link Verbs#isOpening} reads
     */
    record VerbStep(
            RecordFragment action, RecordFragment namedMessage, RecordFragment images, boolean namesOtherMessages)
            implements FamilyStep {
        @Override
        public HistoryRecord buildRecord(long emailId) {
            Operand own = createOperand(emailId, namedMessage, images);
            List<Operand> operands =
                    namesOtherMessages ? List.of(own, createOperand(emailId + 1, namedMessage, images)) : List.of(own);
            return new FragmentedRecord(action, operands).assembleRecord(emailId, 0, false);
        }
    }

    /**
     * An earlier Cutover that has no layout event and leaves the mailbox in existence.
     *
     * @param change that of the message, without its ids, or null
     */
    record CutoverStep(@Nullable ChangeRecord change, boolean isHidden) implements FamilyStep {
        @Override
        public HistoryRecord buildRecord(long emailId) {
            HistoryRecord.Builder record = HistoryRecord.newBuilder().setPosition(emailId);
            MailboxDiff.Builder diff =
                    record.getVerbBuilder().getCutoverBuilder().getDiffBuilder();
            if (change != null) {
                (isHidden ? diff.addHiddenChangesBuilder() : diff.addChangesBuilder())
                        .mergeFrom(change)
                        .setMessageId(MessageId.of(emailId, 0).value())
                        .setEmailId(emailId);
            }
            return record.build();
        }
    }

    /** Returns an equivalent record for the email, at the position of its delivery. Only its first image is the email's. */
    HistoryRecord buildRecord(long emailId);

    /** Returns the folders that the rules can look up because of this step, or null if it is large or may hold an id. */
    default @Nullable List<String> findFolders() {
        HistoryRecord record = buildRecord(1);
        List<String> folders = new ArrayList<>();
        boolean isPlain = record.getSerializedSize() <= MAX_RECORD_BYTES;
        for (MessageImages pair : LiveImages.list(record)) {
            for (MessageImage image : List.of(pair.getBefore(), pair.getAfter())) {
                isPlain &=
                        image.getGuard().getFamilyId() == 0 && image.getGuard().getDeletedHomeId() == 0;
                folders.add(image.getFolder());
                folders.add(image.getGuard().getHome());
            }
        }
        for (NamedMessage named : record.getVerb().getMessagesList()) {
            isPlain &= hasOnlyPlainFields(named);
            folders.add(named.getObservedFolder());
        }
        folders.add(Objects.requireNonNullElse(Verbs.findDestination(record.getVerb()), ""));
        if (this instanceof DeliveryStep delivery) {
            delivery.placements().forEach(placement -> folders.add(placement.folder()));
            folders.addAll(List.of(FolderNames.INBOX, FolderNames.JUNK));
        }
        folders.removeIf(String::isEmpty);
        return isPlain ? folders : null;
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

    private static Operand createOperand(long emailId, @Nullable RecordFragment namedMessage, RecordFragment images) {
        return new Operand(MessageId.of(emailId, 0).value(), emailId, namedMessage, images);
    }
}
