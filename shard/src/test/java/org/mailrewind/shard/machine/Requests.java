package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import java.util.List;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.AppendEmail;
import org.mailrewind.client.proto.CreateFolderRequest;
import org.mailrewind.client.proto.DeleteFolderRequest;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.ExpungeMessages;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.OpenFolder;
import org.mailrewind.client.proto.PutScript;
import org.mailrewind.client.proto.RenameFolderRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.StoreFlags;
import org.mailrewind.client.proto.SubscribeRequest;
import org.mailrewind.client.proto.TransferMessages;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.CutoverNotice;

/** Builds requests for the test mailbox. */
public final class Requests {
    public static final String ADDRESS = "ann@example.org";

    private Requests() {}

    public static MailboxRequest.Builder start() {
        return MailboxRequest.newBuilder().setAddress(ADDRESS).setClientAddress("192.0.2.7");
    }

    /** Returns an email whose subject, Message-ID and body are all derived from {@code subject}. */
    public static EmailContent createEmail(String subject) {
        String text = "Message-ID: <" + subject + "@example.net>\r\nSubject: " + subject + "\r\n\r\nAbout " + subject
                + "\r\n";
        return EmailContent.newBuilder().setData(ByteString.copyFromUtf8(text)).build();
    }

    /** Returns an email whose body ends with a base64 run. */
    static ByteString createEmailWithAttachment(String subject) {
        return createEmail(subject).getData().concat(ByteString.copyFromUtf8(("QUJD".repeat(19) + "\r\n").repeat(100)));
    }

    static MailboxRequest.Builder deliverWithAttachment(String subject) {
        MailboxRequest.Builder request = deliver(subject);
        request.getDeliverBuilder().getContentBuilder().setData(createEmailWithAttachment(subject));
        return request;
    }

    public static CutoverNotice createNotice() {
        return CutoverNotice.newBuilder().setContent(createEmail("notice")).build();
    }

    public static MailboxRequest.Builder deliver(String subject) {
        return start().setDeliver(DeliverEmail.newBuilder()
                .setEnvelope(Envelope.newBuilder().setSender("bob@example.net").setRecipient(ADDRESS))
                .setContent(createEmail(subject))
                .setFingerprint(ByteString.copyFromUtf8(subject)));
    }

    /** See {@link TestShard#prepare}. */
    public static Command.Builder createCommand(MailboxRequest.Builder request, String... folders) {
        return TestShard.prepare(request, folders);
    }

    public static MailboxRequest.Builder append(String folder, String subject) {
        return start().setAppend(AppendEmail.newBuilder().setFolder(folder).setContent(createEmail(subject)));
    }

    public static Selection.Builder select(long folderId, UidSet uids) {
        return Selection.newBuilder().setFolderId(folderId).setUids(uids.toProto());
    }

    public static MailboxRequest.Builder addFlags(Selection.Builder selection, String... flags) {
        return storeFlags(selection, FlagOperation.FLAG_OPERATION_ADD, flags);
    }

    public static MailboxRequest.Builder storeFlags(
            Selection.Builder selection, FlagOperation operation, String... flags) {
        return start().setStoreFlags(StoreFlags.newBuilder()
                .setSelection(selection)
                .setOperation(operation)
                .setFlags(Flags.parse(List.of(flags))));
    }

    public static MailboxRequest.Builder move(Selection.Builder selection, String destination) {
        return start().setMove(
                        TransferMessages.newBuilder().setSelection(selection).setDestination(destination));
    }

    public static MailboxRequest.Builder copy(Selection.Builder selection, String destination) {
        return start().setCopy(
                        TransferMessages.newBuilder().setSelection(selection).setDestination(destination));
    }

    public static MailboxRequest.Builder expunge(Selection.Builder selection) {
        return start().setExpunge(ExpungeMessages.newBuilder().setSelection(selection));
    }

    public static MailboxRequest.Builder fetch(long folderId, UidSet uids, ShownLevel level) {
        return start().setFetchMessages(FetchMessages.newBuilder()
                .setFolderId(folderId)
                .setUids(uids.toProto())
                .setShow(level));
    }

    public static MailboxRequest.Builder openFolder(String name) {
        return start().setOpenFolder(OpenFolder.newBuilder().setName(name));
    }

    public static MailboxRequest.Builder createFolder(String name) {
        return start().setCreateFolder(CreateFolderRequest.newBuilder().setName(name));
    }

    public static MailboxRequest.Builder renameFolder(String source, String destination) {
        return start().setRenameFolder(
                        RenameFolderRequest.newBuilder().setSource(source).setDestination(destination));
    }

    public static MailboxRequest.Builder deleteFolder(String name) {
        return start().setDeleteFolder(DeleteFolderRequest.newBuilder().setName(name));
    }

    public static MailboxRequest.Builder subscribe(String name, boolean subscribed) {
        return start().setSubscribe(SubscribeRequest.newBuilder().setName(name).setSubscribed(subscribed));
    }

    public static MailboxRequest.Builder putScript(String name, String source, boolean activates) {
        return start().setPutScript(
                        PutScript.newBuilder().setName(name).setSource(source).setActivate(activates));
    }
}
