package org.mailrewind.shard.maintenance;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.replica.Proposer;

/** Uploads an email that the leader itself wrote, such as a notice, straight into its log. */
final class SystemUploads {
    private SystemUploads() {}

    static CompletableFuture<EmailContent> upload(
            Proposer proposer, MailboxId mailbox, String address, ByteString email) {
        MailboxClient log = request -> proposer.submit(Command.newBuilder()
                        .setMailbox(MailboxCommand.newBuilder()
                                .setMailboxId(mailbox.value())
                                .setRequest(request)))
                .thenApply(result -> {
                    MailboxResponse response = (MailboxResponse) result;
                    if (response.hasFailure()) {
                        throw new RefusedException(response.getFailure());
                    }
                    return response;
                });
        return EmailUploader.upload(log, address, email.asReadOnlyByteBuffer());
    }
}
