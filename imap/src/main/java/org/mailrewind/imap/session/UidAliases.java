package org.mailrewind.imap.session;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RetiredUids;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.UidRanges;

/**
 * The retired UIDs of a command whose messages it also names by another UID. The shard finds those itself if a request
 * can hold all of the command's ranges. A UID never stands for a second message, so the result cannot become outdated.
 */
final class UidAliases {
    private final NavigableMap<Long, Long> supersedingUidsByRetiredUid = new TreeMap<>();

    static boolean exceedsOneRequest(Selection selection) {
        return streamSets(selection)
                .anyMatch(uids -> uids.getBoundsCount() > 2 * MailboxClient.MAX_SELECTION_RANGE_COUNT);
    }

    void readAliases(MailboxAccess mailbox, Selection selection) {
        UidSet namedUids = UidSet.fromProto(selection.getUids());
        Map<Long, Long> messageIdsByUid = new HashMap<>();
        Map<Long, Long> lastNamedUidsByMessageId = new HashMap<>();
        for (UidSet remaining = getAllUids(selection); !remaining.isEmpty(); ) {
            UidSet batch = MailboxAccess.takeBatch(remaining);
            Selection.Builder request =
                    Selection.newBuilder().setFolderId(selection.getFolderId()).setUids(batch.toProto());
            MailboxResponse response = mailbox.read(MailboxRequest.newBuilder().setListRetiredUids(request));
            RetiredUids retired = response.getRetiredUids();
            for (int index = 0; index < retired.getUidsCount(); index++) {
                long uid = Integer.toUnsignedLong(retired.getUids(index));
                long messageId = retired.getMessageIds(index);
                messageIdsByUid.put(uid, messageId);
                LongStream.of(uid, Integer.toUnsignedLong(retired.getLiveUids(index)))
                        .filter(namedUids::contains)
                        .forEach(namedUid -> lastNamedUidsByMessageId.merge(messageId, namedUid, Math::max));
            }
            remaining = remaining.startingAt(MailboxAccess.getResumeUid(response, batch));
        }
        messageIdsByUid.forEach((uid, messageId) -> {
            Long lastNamedUid = lastNamedUidsByMessageId.getOrDefault(messageId, uid);
            if (!lastNamedUid.equals(uid)) {
                supersedingUidsByRetiredUid.put(uid, lastNamedUid);
            }
        });
    }

    /** Lists the UIDs that supersede those of {@code page}, and ends the page where that list would become too long. */
    void addSupersedingUids(Selection.Builder page) {
        if (supersedingUidsByRetiredUid.isEmpty()) {
            return;
        }
        UidSet uids = getAllUids(page.build());
        LongStream.Builder supersedingUids = LongStream.builder();
        int count = 0;
        for (int index = 0; index < uids.getRangeCount() && page.getEndUid() == 0; index++) {
            for (Map.Entry<Long, Long> alias : supersedingUidsByRetiredUid
                    .subMap(uids.getFirst(index), uids.getLast(index) + 1)
                    .entrySet()) {
                if (count++ == MailboxClient.PAGE_MESSAGE_COUNT) {
                    page.setEndUid(alias.getKey().intValue());
                    break;
                }
                supersedingUids.add(alias.getValue());
            }
        }
        page.setSupersedingUids(UidSet.of(supersedingUids.build().toArray()).toProto());
    }

    private static UidSet getAllUids(Selection selection) {
        return streamSets(selection).map(UidSet::fromProto).reduce(UidSet.EMPTY, UidSet::union);
    }

    private static Stream<UidRanges> streamSets(Selection selection) {
        return Stream.of(selection.getUids(), selection.getUnlistedRanges(), selection.getSpannedUids());
    }
}
