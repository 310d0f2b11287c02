package org.mailrewind.replay.family;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.rules.Family;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.ReplaySource;

/** Replays families that were found to be affected only after some of their records had passed. It reads the history again. */
final class FamilyLoader {
    /** A family to replay from {@code startPosition}. {@code messages} collects its live messages before that. */
    record Request(
            LongList emailIds, long firstEmailId, long startPosition, boolean isAffected, List<Message> messages) {}

    private final ReplayContext context;
    private final ReplaySource source;

    /** For the emails that are older than their family's start. */
    private final Long2ObjectMap<Request> requestsByOldEmail = new Long2ObjectOpenHashMap<>();

    private final LongSet recordedMessageIds = new LongOpenHashSet();
    private boolean mentionsOldEmail;

    private FamilyLoader(ReplayContext context, ReplaySource source) {
        this.context = context;
        this.source = source;
    }

    /** Rule 3: returns the requested families in their live states before their starts. */
    static FamilyTable loadFamilies(List<Request> requests, ReplayContext context, ReplaySource source) {
        new FamilyLoader(context, source).collectMessages(requests);
        FamilyTable table = new FamilyTable(context);
        for (Request request : requests) {
            FamilyReplay family = new FamilyReplay(
                    request.firstEmailId(),
                    request.emailIds().size(),
                    request.startPosition(),
                    new Family(request.messages()),
                    context);
            family.isAffected = request.isAffected();
            request.emailIds().forEach(emailId -> table.addEmail(emailId, family));
            context.messageCount -= request.messages().size();
        }
        return table;
    }

    /** A message had the state of its first before-image, or else it has not changed since. */
    private void collectMessages(List<Request> requests) {
        long firstPosition = Long.MAX_VALUE;
        for (Request request : requests) {
            for (long emailId : request.emailIds()) {
                if (emailId < request.startPosition()) {
                    requestsByOldEmail.put(emailId, request);
                    firstPosition = Math.min(firstPosition, request.startPosition());
                }
            }
        }
        if (requestsByOldEmail.isEmpty()) {
            return;
        }
        source.visitRecords(firstPosition - 1, this::collectFirstImages);
        Set<EmailId> emailIds =
                requestsByOldEmail.keySet().longStream().mapToObj(EmailId::new).collect(Collectors.toSet());
        source.visitMessages(emailIds, message -> {
            if (!recordedMessageIds.contains(message.id().value())) {
                addMessage(
                        Objects.requireNonNull(
                                requestsByOldEmail.get(message.emailId().value())),
                        message,
                        Long.MAX_VALUE);
            }
        });
    }

    private void collectFirstImages(RecordOutline outline) {
        mentionsOldEmail = false;
        outline.visitEmailIds(emailId -> mentionsOldEmail |= requestsByOldEmail.containsKey(emailId));
        if (!mentionsOldEmail) {
            return;
        }
        for (MessageImages images : outline.parseImages()) {
            Request request = requestsByOldEmail.get(images.getEmailId());
            if (request != null
                    && outline.getPosition() >= request.startPosition()
                    && recordedMessageIds.add(images.getMessageId())
                    && images.hasBefore()) {
                addMessage(
                        request,
                        Message.fromImage(images.getMessageId(), images.getEmailId(), images.getBefore()),
                        outline.getPosition());
            }
        }
    }

    /** @param message its state just before {@code position} */
    private void addMessage(Request request, Message message, long position) {
        request.messages()
                .add(context.internMessage(
                        context.planner.getLiveLayout().rewindMessage(message, request.startPosition(), position),
                        null));
        context.messageCount++;
    }
}
