package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.UploadChunk;
import org.mailrewind.model.ContentDigest;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.proto.PackedRows;
import org.mailrewind.store.body.DamagedContentException;
import org.mailrewind.store.body.PackedBody;

/** Replaces the mail in a command by a {@link PackedBody}, and reads that back when the command applies. */
public final class PackedBodies {
    private PackedBodies() {}

    /**
     * Moves the body of a delivery or an append from the request to the command's summary, unless it is uploaded, or small and
     * without digests.
     *
     * @throws DamagedContentException if the request's bytes do not match the front-end's digest
     */
    public static void packBody(MailboxCommand.Builder command, IncomingEmail email, FeatureLevel level) {
        boolean storesDigests = level.isAtLeast(FeatureLevel.RELEASE_0_4);
        MailboxRequest.Builder request = command.getRequestBuilder();
        EmailContent.Builder content = request.hasDeliver()
                ? request.getDeliverBuilder().getContentBuilder()
                : request.getAppendBuilder().getContentBuilder();
        byte[] header = email.getHeader();
        byte[] bytes = content.hasUploadId() ? content.getPrefix().toByteArray() : email.getInlineBytes();
        if (storesDigests) {
            command.getEmailBuilder()
                    .setHeaderDigest(
                            ContentDigest.computeDigest(content.hasUploadId() ? header : bytes, 0, header.length));
        }
        if (!content.hasUploadId() && (storesDigests || bytes.length - header.length >= PackedBody.MIN_PACKED_BYTES)) {
            command.getEmailBuilder().setPackedBody(toProto(PackedBody.pack(bytes, header.length, storesDigests)));
            content.setData(ByteString.copyFrom(bytes, 0, header.length));
        }
        // Last, so that it vouches for the bytes from which the stored digests were computed.
        if (content.hasDigest()) {
            verifyDigest(bytes, content.getDigest());
            content.clearDigest();
        }
    }

    /** Moves the data of a chunk from the request to the command. It throws like {@link #packBody}. */
    public static void packChunk(MailboxCommand.Builder command, FeatureLevel level) {
        UploadChunk.Builder chunk = command.getRequestBuilder().getUploadChunkBuilder();
        byte[] bytes = chunk.getData().toByteArray();
        command.setPackedChunk(toProto(PackedBody.pack(bytes, 0, level.isAtLeast(FeatureLevel.RELEASE_0_4))));
        if (chunk.hasDigest()) {
            verifyDigest(bytes, chunk.getDigest());
        }
        chunk.clearData().clearDigest();
    }

    private static void verifyDigest(byte[] bytes, long expectedDigest) {
        if (ContentDigest.computeDigest(bytes) != expectedDigest) {
            throw new DamagedContentException("the mail in a front-end's request");
        }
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
