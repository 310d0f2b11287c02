package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.shard.legacy.ReturnFolders;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.Selected;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.legacy.GuardAdoption;

/** Logs the verbs of one command in one mailbox, with their origin. */
record VerbLog(ShardWriter shard, MailboxWriter mailbox, ByteString clientAddress, long operationId) {
    /** Returns the log for verbs that the system itself issues. */
    static VerbLog ofSystem(ShardWriter shard, MailboxWriter mailbox) {
        return new VerbLog(shard, mailbox, ByteString.EMPTY, 0);
    }

    boolean isAtLevel3() {
        return shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3);
    }

    HistoryRecord apply(Verb.Builder verb) {
        return mailbox.applyVerb(startRecord(verb), Set.of());
    }

    /** Applies a verb to selected messages, and tells the user of those that it skipped or that returned. */
    HistoryRecord apply(Verb.Builder verb, List<Selected> selection) {
        if (isLegacy()) {
            return createLegacyRules().applyVerb(verb, selection);
        }
        GuardAdoption.adoptSelection(mailbox, selection);
        selection.forEach(selected -> verb.addMessages(nameMessage(selected)));
        for (int index = 0; index < selection.size() && verb.hasCopy(); index++) {
            mailbox.recordCopy(
                    mailbox.getMessages(),
                    selection.get(index).message(),
                    verb.getMessages(index),
                    verb.getCopy().getDestination());
        }
        return logVerb(verb, selection);
    }

    /** Applies an Expunge, Purge or DeleteFolder, and returns the number of messages that it removed. */
    int applyRemoval(Verb.Builder removal, List<Selected> selection) {
        if (isLegacy()) {
            Map<MessageId, Long> undosByMessage = new TreeMap<>();
            createLegacyRules()
                    .applyRemoval(removal, selection)
                    .forEach((id, entry) -> undosByMessage.put(id, entry.getUndo()));
            FollowUps.reportKept(shard, mailbox, removal.build(), undosByMessage);
            return selection.size() - undosByMessage.size();
        }
        if (selection.isEmpty() && !removal.hasDeleteFolder()) {
            return 0;
        }
        int removedCount = 0;
        for (MessageImages images : apply(removal, selection).getImagesList()) {
            removedCount += images.hasAfter() || images.getUnchanged() ? 0 : 1;
        }
        return removedCount;
    }

    /** Returns whether the rules of releases 0.1.0 to 0.3.0 apply. */
    boolean isLegacy() {
        return !shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4);
    }

    ReturnFolders createLegacyRules() {
        return new ReturnFolders(mailbox, this::logVerb);
    }

    /** Returns whether {@code message} was copied through a retired UID since the last cutover, other than to a disposal folder. */
    boolean hasForwardedCopy(StoredMessage message) {
        return mailbox.getMessages().hasForwardedCopy(message.id(), mailbox.getLastCutover())
                || createLegacyRules().isCopied(message);
    }

    /** Describes {@code selected} for a verb at feature level 4. */
    NamedMessage nameMessage(Selected selected) {
        NamedMessage named = mailbox.nameMessage(mailbox.refreshMessage(selected.message()));
        return selected.redirect() == null
                ? named
                : named.toBuilder()
                        .setObservedFolder(selected.observedFolder())
                        .setForwarded(true)
                        .setSkipped(selected.skipsDeletion())
                        .build();
    }

    /** @param verb has a named message for each of {@code selection} */
    private HistoryRecord logVerb(Verb.Builder verb, List<Selected> selection) {
        Set<MessageId> forwardedIds = new HashSet<>();
        for (Selected selected : selection) {
            if (selected.redirect() != null) {
                forwardedIds.add(selected.message().id());
            }
        }
        HistoryRecord record = mailbox.applyVerb(startRecord(verb), forwardedIds);
        if ((verb.hasMove() || verb.hasCopy()) && verb.getMessagesCount() > 0) {
            new ActivityCounter(this)
                    .countTransfer(
                            verb.getMessages(0).getObservedFolder(),
                            verb.hasMove()
                                    ? verb.getMove().getDestination()
                                    : verb.getCopy().getDestination());
        }
        if (mailbox.getLastCutover() != 0) {
            FollowUps.reportOverridden(shard, mailbox, record, selection);
        }
        return record;
    }

    private HistoryRecord.Builder startRecord(Verb.Builder verb) {
        return HistoryRecord.newBuilder()
                .setVerb(verb)
                .setClientAddress(clientAddress)
                .setOperationId(operationId);
    }
}
