package org.mailrewind.replay.family;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.MessageImages;

/**
 * Collects the messages whose change record may have changed. A family of several messages is compared once, with its result
 * before the first record, so that neither the replay nor the stage visits all its messages for each verb.
 */
final class TouchedMessages {
    private final Long2LongMap emailIdsByMessage = new Long2LongOpenHashMap(0);
    private final Map<FamilyReplay, FamilyResult> earlierResults = new LinkedHashMap<>(0);

    void addMessage(Message message) {
        emailIdsByMessage.put(message.id().value(), message.emailId().value());
    }

    void addImages(List<MessageImages> changed) {
        changed.forEach(images -> emailIdsByMessage.put(images.getMessageId(), images.getEmailId()));
    }

    void addFamily(FamilyReplay family) {
        family.visitMessages(this::addMessage);
    }

    /** Must precede each record that runs the rules for {@code family}. */
    void prepareRecord(FamilyReplay family, ReplayContext context) {
        if (earlierResults.containsKey(family)) {
            return;
        }
        if (family.getMessageCount() == 1) {
            addFamily(family);
            return;
        }
        FamilyResult result = family.computeResult(context);
        earlierResults.put(
                family,
                new FamilyResult(
                        result.live().createCopy(),
                        result.repaired().createCopy(),
                        result.storedGuard(),
                        result.returnedIds(),
                        result.isAffected()));
    }

    /** Must follow each record of {@link #prepareRecord}, in which the family's messages had {@code images}. */
    void finishRecord(FamilyReplay family, List<MessageImages> images) {
        addImages(images);
        if (!earlierResults.containsKey(family)) {
            addFamily(family);
        }
    }

    /** Returns the email id of each touched message. */
    Long2LongMap computeEmailIds(ReplayContext context) {
        earlierResults.forEach((family, earlier) -> {
            FamilyResult result = family.computeResult(context);
            earlier.visitMessages(message -> addIfDifferent(message, earlier, result));
            result.visitMessages(message -> addIfDifferent(message, earlier, result));
        });
        return emailIdsByMessage;
    }

    private void addIfDifferent(Message message, FamilyResult earlier, FamilyResult result) {
        MessageId id = message.id();
        if (!Objects.equals(earlier.live().findMessage(id), result.live().findMessage(id))
                || !Objects.equals(earlier.findRepairedMessage(id), result.findRepairedMessage(id))
                || earlier.returnedIds().contains(id) != result.returnedIds().contains(id)) {
            addMessage(message);
        }
    }
}
