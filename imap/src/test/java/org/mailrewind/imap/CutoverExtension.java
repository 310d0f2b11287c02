package org.mailrewind.imap;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.shard.extension.ShardContext;
import org.mailrewind.shard.extension.ShardExtension;
import org.mailrewind.shard.extension.ShardTransaction;
import org.mailrewind.store.StoredMailbox;

/** Replaces a shard's undo engine, so that a test can apply a cutover between any two requests. */
final class CutoverExtension implements ShardExtension<Boolean>, ShardExtension.Factory<Boolean> {
    private volatile ShardContext<Boolean> context;
    private volatile Consumer<ShardTransaction> pendingAction;

    /** Applies a cutover, without a notice, that moves {@code uids} from {@code source} to {@code destination}. */
    synchronized void moveMessages(MailboxId id, String source, UidSet uids, String destination) {
        pendingAction = transaction -> {
            StoredMailbox mailbox = transaction.getReader().findMailbox(id);
            long folderId = mailbox.getFolders().find(source).getId();
            MailboxDiff.Builder diff = MailboxDiff.newBuilder();
            uids.stream().forEach(uid -> {
                Message message = mailbox.getMessages().find(folderId, uid).toMessage(source);
                diff.addChangesBuilder()
                        .setKind(ChangeKind.CHANGE_KIND_MOVED)
                        .setMessageId(message.id().value())
                        .setEmailId(message.emailId().value())
                        .setBefore(message.toImage())
                        .setAfter(message.withFolder(destination).toImage());
            });
            transaction.cutOver(id, mailbox.getLastUndo() + 1, diff.build(), null);
        };
        context.propose(ByteString.copyFromUtf8("cutover")).join();
    }

    @Override
    public ShardExtension<Boolean> create(ShardContext<Boolean> shardContext) {
        context = shardContext;
        return this;
    }

    @Override
    public Boolean apply(ByteString command, ShardTransaction transaction) {
        pendingAction.accept(transaction);
        return true;
    }

    @Override
    public CompletableFuture<ControlResponse> handle(ControlRequest request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ByteString> handleLeaderCall(ByteString request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void onLeaderStart(long term) {}

    @Override
    public void onLeaderStop() {}

    @Override
    public void close() {}
}
