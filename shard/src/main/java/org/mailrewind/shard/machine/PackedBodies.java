package org.mailrewind.shard.machine;

import com.google.protobuf.UnsafeByteOperations;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.UploadChunk;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.proto.PackedRows;
import org.mailrewind.store.body.PackedBody;

/** Replaces the mail in a command by a {@link PackedBody}, and reads that back when the command applies. */
public final class PackedBodies {
    private PackedBodies() {}

    /** Moves the body of a delivery or an append from the request to the command's summary, unless it is small or uploaded. */
    public static void packBody(MailboxCommand.Builder command, IncomingEmail email) {
        PackedBody body = email.packBody();
        if (body != null) {
            command.getEmailBuilder().setPackedBody(toProto(body));
            MailboxRequest.Builder request = command.getRequestBuilder();
            EmailContent.Builder content = request.hasDeliver()
                    ? request.getDeliverBuilder().getContentBuilder()
                    : request.getAppendBuilder().getContentBuilder();
            content.setData(UnsafeByteOperations.unsafeWrap(email.getHeader()));
        }
    }

    /** Moves the data of a chunk from the request to the command. */
    public static void packChunk(MailboxCommand.Builder command) {
        UploadChunk.Builder chunk = command.getRequestBuilder().getUploadChunkBuilder();
        command.setPackedChunk(toProto(PackedBody.pack(chunk.getData().toByteArray(), 0)));
        chunk.clearData();
    }

    private static PackedRows toProto(PackedBody body) {
        return PackedRows.newBuilder()
                .setBodyRow(body.bodyRow())
                .setAttachmentRow(body.attachmentRow())
                .build();
    }

    static PackedBody fromProto(PackedRows rows) {
        return new PackedBody(rows.getBodyRow(), rows.getAttachmentRow());
    }
}
