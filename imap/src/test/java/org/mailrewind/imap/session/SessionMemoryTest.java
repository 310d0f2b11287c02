package org.mailrewind.imap.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.OpenedFolder;
import org.mailrewind.imap.search.SearchKey;
import org.mailrewind.imap.syntax.SequenceSet;
import org.mailrewind.model.proto.FlagSet;

/** A session's memory must not grow with the product of its folder's size and a size that its client chooses. */
class SessionMemoryTest {
    private static final int MESSAGE_COUNT = 40_000;

    private final FolderStatus status =
            FolderStatus.newBuilder().setUidNext(MESSAGE_COUNT + 1).build();
    private final FolderView view = new FolderView(OpenedFolder.newBuilder()
            .setStatus(status)
            .setUids(UidSet.ofRange(1, MESSAGE_COUNT).toProto())
            .build());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pendingChangesCacheFewLongKeywords(boolean replacesCachedChange) {
        PendingChanges pending = new PendingChanges(view, status);
        FlagSet flags = FlagSet.newBuilder()
                .addAllKeywords(Collections.nCopies(256, "k".repeat(255)))
                .build();
        for (int uid = 1; uid <= 1000; uid++) {
            MessageInfo.Builder message = MessageInfo.newBuilder().setUid(uid);
            if (replacesCachedChange) {
                pending.addChanged(message.setModseq(1).build());
            }
            pending.addChanged(message.setModseq(2).setFlags(flags).build());
        }

        assertThat(pending.getChangedUids()).hasToString("1:1000");
        assertThat(pending.getChangedUids().stream()
                        .mapToObj(pending::findChanged)
                        .filter(Objects::nonNull)
                        .map(MessageInfo::getModseq))
                .hasSizeBetween(1, 16)
                .containsOnly(2L);
    }

    @Test
    void searchKeysShareTheSavedResult() {
        view.saveResult(UidSet.of(LongStream.rangeClosed(1, MESSAGE_COUNT / 2)
                .map(index -> 2 * index)
                .toArray()));
        SearchKey key = new SearchKey.InSet(SequenceSet.SAVED_RESULT, false);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        new SearchKey.And(Collections.nCopies(500, new SearchKey.Not(key))).bind(view);
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(32 << 20);
    }
}
