package org.mailrewind.shard.machine;

import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.store.Folder;
import org.mailrewind.store.StoredMessage;

/** Converts stored rows to the messages of the shard API. */
public final class Responses {
    private Responses() {}

    public static FolderStatus toStatus(Folder folder) {
        return FolderStatus.newBuilder()
                .setId(folder.getId())
                .setObjectId(folder.getObjectId() == folder.getId() ? 0 : folder.getObjectId())
                .setLastInheritedUid((int) folder.getLastInheritedUid())
                .setName(folder.getName())
                .setUidValidity((int) folder.getUidValidity())
                .setIsIdAmbiguous(folder.isIdAmbiguous())
                .setIdSalt(folder.getIdSalt())
                .setUidNext((int) folder.getUidNext())
                .setHighestModseq(folder.getHighestModseq())
                .setMessageCount(folder.getMessageCount())
                .setUnseenCount(folder.getUnseenCount())
                .setDeletedCount(folder.getDeletedCount())
                .setSizeBytes(folder.getSizeBytes())
                .setFirstRecentUid((int) folder.getFirstRecentUid())
                .setRecentCount(folder.getRecentCount())
                .build();
    }

    /** Returns the fields of a message that can change. */
    public static MessageInfo.Builder toInfo(StoredMessage message) {
        return MessageInfo.newBuilder()
                .setUid((int) message.uid())
                .setFlags(message.flags())
                .setModseq(message.modseq())
                .setShown(message.shown());
    }
}
