package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Function;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.CopyStatus;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Placed;
import org.mailrewind.client.proto.Selection;

/** Plays the front-end of a staged COPY, one request at a time. */
public final class TestCopy {
    final Placed.Builder staged = Placed.newBuilder();
    final MailboxRequest.Builder request;
    private final Function<MailboxRequest.Builder, MailboxResponse> shard;
    private UidSet remainingUids;

    public TestCopy(
            Function<MailboxRequest.Builder, MailboxResponse> shard,
            long stageId,
            Selection.Builder selection,
            String destination) {
        this.shard = shard;
        remainingUids = UidSet.fromProto(selection.getUids());
        request = Requests.copy(selection, destination);
        request.getCopyBuilder().setStageId(stageId);
    }

    boolean hasPage() {
        return !remainingUids.isEmpty();
    }

    public CopyStatus sendPage() {
        MailboxResponse response = shard.apply(request.clone());
        if (response.getCopyStatus() == CopyStatus.COPY_STATUS_STAGED) {
            staged.mergeFrom(response.getPlaced());
            remainingUids =
                    response.getResumeUid() == 0 ? UidSet.EMPTY : remainingUids.startingAt(response.getResumeUid());
            request.getCopyBuilder().getSelectionBuilder().setResumed(true).setUids(remainingUids.toProto());
        }
        return response.getCopyStatus();
    }

    public TestCopy stageRemainingPages() {
        while (hasPage()) {
            assertThat(sendPage()).isEqualTo(CopyStatus.COPY_STATUS_STAGED);
        }
        return this;
    }

    public MailboxResponse publishStage() {
        return shard.apply(Requests.start().setPublishCopy(request.getCopy().getStageId()));
    }
}
