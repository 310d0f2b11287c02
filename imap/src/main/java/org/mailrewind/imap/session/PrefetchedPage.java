package org.mailrewind.imap.session;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MessageInfo;

/** A page that was read without being shown. Only its content is used, which cannot change. */
final class PrefetchedPage {
    private final UidSet uids;
    private final Map<Long, ByteString> contentByEmailId = new HashMap<>();

    PrefetchedPage(List<MessageInfo> messages) {
        uids = UidSet.of(messages.stream()
                .mapToLong(message -> Integer.toUnsignedLong(message.getUid()))
                .toArray());
        messages.forEach(message -> contentByEmailId.put(message.getEmailId(), message.getContent()));
    }

    UidSet getUids() {
        return uids;
    }

    /** Returns {@code messages}, from a later fetch of {@link #getUids}, with their content. */
    List<MessageInfo> addContent(List<MessageInfo> messages) {
        return messages.stream()
                .map(message -> message.toBuilder()
                        .setContent(contentByEmailId.getOrDefault(message.getEmailId(), ByteString.EMPTY))
                        .build())
                .toList();
    }
}
