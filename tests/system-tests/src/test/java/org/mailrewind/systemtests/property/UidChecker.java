package org.mailrewind.systemtests.property;

import static org.mailrewind.systemtests.property.Checker.IDENTITY_IS_STABLE;
import static org.mailrewind.systemtests.property.Checker.TIMELINE_NEVER_REGRESSES;
import static org.mailrewind.systemtests.property.Checker.UIDS_ONLY_ASCEND;
import static org.mailrewind.systemtests.property.Checker.UID_VALIDITY_IS_CONSTANT;
import static org.mailrewind.systemtests.property.Checker.UNMOVED_MESSAGE_KEEPS_UID;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.mailrewind.systemtests.property.Observation.FolderState;
import org.mailrewind.systemtests.property.Observation.FolderUid;
import org.mailrewind.systemtests.reference.MessageKey;
import org.mailrewind.systemtests.reference.Placement;

/** Checks identities and IMAP counters over one mailbox's successive observations. It does not use the model. */
final class UidChecker {
    private record NamedValidity(String folder, long uidValidity) {}

    /** By the number of the MAILBOXID, which a folder that a cutover creates again takes over. */
    private final Map<Long, FolderState> lastFolderStates = new HashMap<>();

    private final Map<NamedValidity, Long> folderIds = new HashMap<>();
    private final Map<Long, TreeSet<Long>> assignedUids = new HashMap<>();
    private final Map<MessageKey, Long> emailIds = new HashMap<>();
    private Observation lastUndeleted;

    /** Returns the latest observation in which the mailbox was not deleted. */
    Observation getLastUndeleted() {
        return lastUndeleted;
    }

    /** Returns every UID that the folder has ever had. */
    Set<Long> getAssignedUids(long folderId) {
        return assignedUids.getOrDefault(folderId, new TreeSet<>());
    }

    void checkStep(Observation after) {
        if (after.folders().isEmpty()) {
            return;
        }
        Map<Long, Long> objectIds = new HashMap<>();
        after.folders().values().forEach(state -> {
            IDENTITY_IS_STABLE.check(
                    !objectIds.containsValue(state.objectId()), () -> "another folder has the MAILBOXID of " + state);
            objectIds.put(state.id(), state.objectId());
        });
        after.uids().forEach((key, location) -> {
            long emailId = after.contents().messages().get(key).emailId();
            IDENTITY_IS_STABLE.checkEqual(emailId, emailIds.computeIfAbsent(key, _ -> emailId), "a message's email");
            if (lastUndeleted == null || !location.equals(lastUndeleted.uids().get(key))) {
                FolderState last = lastFolderStates.get(objectIds.get(location.folderId()));
                UIDS_ONLY_ASCEND.check(
                        last == null || location.uid() >= last.uidNext(),
                        () -> "message " + key + " got " + location + " in " + last);
                assignedUids
                        .computeIfAbsent(location.folderId(), _ -> new TreeSet<>())
                        .add(location.uid());
            }
        });
        after.folders().forEach(this::checkFolder);
        lastUndeleted = after;
    }

    private void checkFolder(String name, FolderState state) {
        long firstId = folderIds.computeIfAbsent(new NamedValidity(name, state.uidValidity()), _ -> state.objectId());
        UID_VALIDITY_IS_CONSTANT.check(firstId == state.objectId(), () -> "two folders " + name + " share " + state);
        TreeSet<Long> uids = assignedUids.get(state.id());
        UIDS_ONLY_ASCEND.check(uids == null || uids.last() < state.uidNext(), () -> state + " has the UIDs " + uids);
        FolderState last = lastFolderStates.put(state.objectId(), state);
        if (last != null) {
            UID_VALIDITY_IS_CONSTANT.check(state.uidValidity() == last.uidValidity(), () -> last + " became " + state);
            TIMELINE_NEVER_REGRESSES.check(
                    state.uidNext() >= last.uidNext() && state.highestModseq() >= last.highestModseq(),
                    () -> last + " became " + state);
        }
    }

    static void checkCutover(Observation before, Observation after) {
        before.folders().forEach((name, oldState) -> {
            FolderState newState = after.folders().get(name);
            UID_VALIDITY_IS_CONSTANT.check(
                    newState == null || newState.id() == oldState.id(), () -> oldState + " became " + newState);
        });
        before.contents().messages().forEach((key, from) -> {
            Placement to = after.contents().messages().get(key);
            if (to != null && to.folder().equals(from.folder())) {
                FolderUid oldUid = before.uids().get(key);
                UNMOVED_MESSAGE_KEEPS_UID.checkEqual(after.uids().get(key), oldUid, "the UID of message " + key);
            }
        });
    }
}
