package org.mailrewind.systemtests.property;

import com.google.protobuf.ByteString;
import org.mailrewind.client.proto.AppendEmail;
import org.mailrewind.client.proto.CreateFolderRequest;
import org.mailrewind.client.proto.DeleteFolderRequest;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.ExpungeMessages;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.RenameFolderRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.StoreFlags;
import org.mailrewind.client.proto.TransferMessages;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.systemtests.reference.Filter;
import org.mailrewind.systemtests.reference.Verb;

/** Builds the request that a front-end sends for each verb, without the addresses of the mailbox and the client. */
final class Requests {
    private Requests() {}

    static EmailContent createContent(int number, Filter.Header header, String text) {
        ByteString data = ByteString.copyFromUtf8(
                "Message-ID: <" + number + "@example.org>\r\nSubject: Email " + number + "\r\nX-Thread: "
                        + header.thread() + "\r\nX-Category: " + header.category() + "\r\n\r\n" + text + "\r\n");
        return EmailContent.newBuilder().setData(data).setSizeBytes(data.size()).build();
    }

    static MailboxRequest.Builder createDelivery(String recipient, EmailContent content, String fingerprint) {
        return MailboxRequest.newBuilder()
                .setDeliver(DeliverEmail.newBuilder()
                        .setEnvelope(Envelope.newBuilder()
                                .setSender("sender@example.org")
                                .setRecipient(recipient))
                        .setContent(content)
                        .setFingerprint(ByteString.copyFromUtf8(fingerprint)));
    }

    static MailboxRequest.Builder createAppend(Verb.Append verb, EmailContent content) {
        return MailboxRequest.newBuilder()
                .setAppend(AppendEmail.newBuilder()
                        .setFolder(verb.destination())
                        .setFlags(Flags.parse(verb.flags()))
                        .setContent(content));
    }

    /** @param selection ignored for a verb on a folder */
    static MailboxRequest.Builder createRequest(Verb verb, Selection selection) {
        MailboxRequest.Builder request = MailboxRequest.newBuilder();
        TransferMessages.Builder transfer = TransferMessages.newBuilder().setSelection(selection);
        return switch (verb) {
            case Verb.Fetch(boolean includesBody) ->
                request.setFetchMessages(FetchMessages.newBuilder()
                        .setFolderId(selection.getFolderId())
                        .setUids(selection.getUids())
                        .setShow(includesBody ? ShownLevel.SHOWN_LEVEL_BODY : ShownLevel.SHOWN_LEVEL_METADATA));
            case Verb.SetFlags setFlags ->
                request.setStoreFlags(StoreFlags.newBuilder()
                        .setSelection(selection)
                        .setBodyFetched(setFlags.bodyFetched())
                        .setOperation(FlagOperation.valueOf("FLAG_OPERATION_" + setFlags.operation()))
                        .setFlags(Flags.parse(setFlags.flags())));
            case Verb.Move(String destination) -> request.setMove(transfer.setDestination(destination));
            case Verb.Copy(String destination) -> request.setCopy(transfer.setDestination(destination));
            case Verb.Expunge _ ->
                request.setExpunge(ExpungeMessages.newBuilder().setSelection(selection));
            case Verb.CreateFolder(String name) ->
                request.setCreateFolder(CreateFolderRequest.newBuilder().setName(name));
            case Verb.DeleteFolder(String name) ->
                request.setDeleteFolder(DeleteFolderRequest.newBuilder().setName(name));
            case Verb.RenameFolder(String source, String destination) ->
                request.setRenameFolder(
                        RenameFolderRequest.newBuilder().setSource(source).setDestination(destination));
            default -> throw new IllegalArgumentException("no client request gives verb=" + verb);
        };
    }
}
