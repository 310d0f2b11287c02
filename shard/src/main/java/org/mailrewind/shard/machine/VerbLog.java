package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DisposalFolders;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.PendingReturns;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.UndoRules;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.PendingReturn;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.ReturnFolderTable;
import org.mailrewind.store.ShardWriter;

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

    /** Applies a verb to selected messages, and tells the user of the forwarded ones that rule 6 skipped. */
    HistoryRecord apply(Verb.Builder verb, List<Selected> selection) {
        return apply(verb, selection, Map.of());
    }

    /** @param groupFieldsById the fields of each named message that describe its group, for a removal */
    HistoryRecord apply(Verb.Builder verb, List<Selected> selection, Map<MessageId, NamedMessage> groupFieldsById) {
        boolean hasPendingReturns = false;
        Set<MessageId> forwardedIds = new HashSet<>();
        Set<MessageId> selectedIds = selection.stream().anyMatch(selected -> selected.redirect() != null)
                ? ReturnFolders.collectIds(selection)
                : Set.of();
        for (Selected selected : selection) {
            NamedMessage named = nameMessage(selected);
            if (selected.redirect() != null) {
                forwardedIds.add(selected.message().id());
            }
            if (verb.getSetFlags().getBodyFetched() && isAtLevel3()) {
                named = named.toBuilder()
                        .setUnderVersion3(true)
                        .setHasRetiredUid(selected.message().forwardedSinceUndo() != 0)
                        .build();
            }
            PendingReturn entry = findPendingReturn(selected.message().id());
            if (entry != null && named.getForwarded() && isFlagOrMoveDeletion(verb)) {
                named = named.toBuilder()
                        .mergeFrom(new ReturnFolders(this)
                                .describeGroup(selected.message().id(), entry, selectedIds))
                        .build();
            }
            if (entry == null && named.getUnderVersion3() && (verb.hasMove() || verb.hasCopy())) {
                // A forwarded transfer can give the message a return folder, on this timeline or on a later one.
                entry = PendingReturn.newBuilder()
                        .setEmailId(named.getEmailId())
                        .setGroupId(named.getEmailId())
                        .build();
            }
            if (entry != null) {
                hasPendingReturns = true;
                named = named.toBuilder()
                        .setPendingReturn(entry)
                        .mergeFrom(groupFieldsById.getOrDefault(
                                selected.message().id(), NamedMessage.getDefaultInstance()))
                        .addAllGroupMessages(
                                verb.getSetFlags().getBodyFetched()
                                        ? new ReturnFolders(this)
                                                .listOtherMessages(
                                                        entry,
                                                        selected.message().id())
                                        : List.of())
                        .build();
            }
            verb.addMessages(named);
        }
        if (hasPendingReturns) {
            PendingReturns pendingReturns = new PendingReturns();
            pendingReturns.applyVerb(
                    mailbox.getNextEmailId().value(), verb.build(), mailbox::getMessage, mailbox.getLastUndo());
            new TreeMap<>(pendingReturns.getEntries()).forEach(new ReturnFolderTable(mailbox)::putRow);
        }
        HistoryRecord record = mailbox.applyVerb(startRecord(verb), forwardedIds);
        if (!forwardedIds.isEmpty()) {
            FollowUps.reportSkipped(shard, mailbox, record.getVerb(), selection);
        }
        return record;
    }

    NamedMessage nameMessage(Selected selected) {
        NamedMessage named = mailbox.nameMessage(selected.message());
        if (selected.redirect() == null) {
            return named;
        }
        return named.toBuilder()
                .setObservedFolder(selected.observedFolder())
                .setForwarded(shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2))
                .setUnderVersion3(isAtLevel3())
                .setInObservedFolder(isAtLevel3() && named.getObservedFolder().equals(selected.observedFolder()))
                .setSkipped(selected.skipsDeletion())
                .build();
    }

    private static boolean isFlagOrMoveDeletion(Verb.Builder verb) {
        return verb.hasMove()
                ? DisposalFolders.contains(verb.getMove().getDestination(), RulesVersion.V3)
                : verb.hasSetFlags() && UndoRules.addsAny(verb.getSetFlags(), Flags.DELETED);
    }

    @Nullable
    PendingReturn findPendingReturn(MessageId id) {
        return mailbox.getLastUndo() != 0 && isAtLevel3() ? new ReturnFolderTable(mailbox).findRow(id) : null;
    }

    private HistoryRecord.Builder startRecord(Verb.Builder verb) {
        return HistoryRecord.newBuilder()
                .setVerb(verb)
                .setClientAddress(clientAddress)
                .setOperationId(operationId);
    }
}
