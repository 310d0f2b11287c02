package org.mailrewind.imap.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.MessageInfo;

class ReadAheadTest {
    private static final UidSet UIDS = UidSet.ofRange(1, 100);
    private static final int PAGE_MESSAGE_COUNT = 8;

    private int requestCount;

    /** The first slice exceeds a page, so its remainder is the fourth request and follows two later slices. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void oldTimelineNeverFollowsNewOne(int requestCountBeforeCutover) {
        List<MessageInfo> messages = new ArrayList<>();
        UidSet rest = new ReadAhead(
                        request -> answerFetch(request, requestCount++ < requestCountBeforeCutover ? 0 : 1),
                        FetchMessages.getDefaultInstance(),
                        UIDS,
                        UIDS,
                        PAGE_MESSAGE_COUNT + 2)
                .readPages(messages::addAll);

        assertThat(messages.stream().map(MessageInfo::getModseq).toList())
                .isSorted()
                .contains(1L);
        assertThat(LongStream.concat(messages.stream().mapToLong(MessageInfo::getUid), rest.stream())
                        .toArray())
                .isEqualTo(UIDS.stream().toArray());
    }

    /** Each message's MODSEQ is {@code lastUndo}, which identifies its timeline. */
    private static CompletableFuture<MailboxResponse> answerFetch(MailboxRequest.Builder request, long lastUndo) {
        long[] uids =
                UidSet.fromProto(request.getFetchMessages().getUids()).stream().toArray();
        MailboxResponse.Builder response = MailboxResponse.newBuilder()
                .setResumeUid(uids.length > PAGE_MESSAGE_COUNT ? (int) uids[PAGE_MESSAGE_COUNT] : 0);
        response.getMessagesBuilder().setLastUndo(lastUndo);
        LongStream.of(uids)
                .limit(PAGE_MESSAGE_COUNT)
                .forEach(uid -> response.getMessagesBuilder()
                        .addMessages(MessageInfo.newBuilder().setUid((int) uid).setModseq(lastUndo)));
        return CompletableFuture.completedFuture(response.build());
    }
}
