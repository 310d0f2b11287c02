package org.mailrewind.systemtests.property;

import static org.mailrewind.systemtests.reference.Verb.FlagOperation.ADD;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.mailrewind.client.UidSet;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.systemtests.property.MailboxActions.Email;
import org.mailrewind.systemtests.property.MailboxActions.UidSelection;
import org.mailrewind.systemtests.reference.Verb;

/** One mailbox's senders and mail programs. Some programs lack MOVE, and some use UIDs that are no longer current. */
final class RandomUser {
    private static final int MAX_MESSAGE_COUNT = 12;
    private static final List<String> SUBFOLDERS = List.of("Work/Sub", "Old/Sub");

    final MailboxUnderTest mailbox;
    final MailboxActions actions;

    private final Choices choices;
    private final boolean supportsMove;
    private final int stalePercent;
    private int emailCount;
    private boolean overQuota;
    private UidSelection lastSelection;

    RandomUser(MailboxUnderTest mailbox, Choices choices, Statistics statistics) {
        this.mailbox = mailbox;
        this.choices = choices;
        actions = new MailboxActions(mailbox, statistics);
        supportsMove = choices.withPercent(60);
        stalePercent = choices.pickOne(List.of(10, 50, 80));
    }

    void setOverQuota(boolean isOverQuota) {
        overQuota = isOverQuota;
    }

    /** @param readOnly sends no request that a hold on the mailbox's writes would delay */
    void runAction(ActiveFilter filter, boolean readOnly) {
        mailbox.runStep(() -> {
            if (mailbox.model.isDeleted()) {
                if (!readOnly) {
                    actions.checkDeletedMailboxRefusesWrites();
                }
                return;
            }
            actions.setClient(choices.pickOne(Choices.CLIENTS));
            int messageCount = mailbox.getObservation().uids().size();
            if (readOnly) {
                actions.fetchMessages(pickSelection(), choices.withPercent(50));
            } else if (choices.withPercent(messageCount < 2 ? 60 : messageCount < 6 ? 20 : 6)) {
                Email email = pickEmail(20);
                boolean isRepeat = actions.listDeliveredEmails().contains(email);
                boolean isAtLevel3 = mailbox.shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3);
                if (overQuota && isAtLevel3 && !isRepeat) {
                    actions.checkFullMailboxRefuses(email, filter);
                    return;
                }
                // Earlier releases do not record a repeat's own header.
                boolean hasOtherHeader = isRepeat && isAtLevel3 && choices.withPercent(30);
                actions.deliverEmail(
                        email, hasOtherHeader ? choices.pickBelow(Choices.CATEGORY_COUNT) : email.category(), filter);
            } else if (choices.withPercent(15)) {
                runFolderAction();
            } else {
                runMessageAction(pickSelection(), !overQuota && messageCount < MAX_MESSAGE_COUNT);
            }
        });
    }

    /** Returns a new email or, with {@code repeatPercent}, one that has been delivered. */
    Email pickEmail(int repeatPercent) {
        List<Email> delivered = actions.listDeliveredEmails();
        return !delivered.isEmpty() && choices.withPercent(repeatPercent)
                ? choices.pickOne(delivered)
                : new Email(++emailCount, choices.pickBelow(Choices.CATEGORY_COUNT));
    }

    private void runMessageAction(UidSelection selection, boolean mayAddMessages) {
        switch (choices.pickBelow(mayAddMessages ? 13 : 11)) {
            case 0, 1 -> actions.fetchMessages(selection, choices.withPercent(40));
            case 2, 3 -> markRead(selection);
            case 4, 5 -> {
                if (selection.uids().size() > 1 && choices.withPercent(30)) {
                    actions.addFlagsIfUnchanged(selection, choices.pickFlags());
                } else {
                    actions.storeFlags(
                            selection,
                            choices.pickOne(List.of(Verb.FlagOperation.values())),
                            choices.pickFlags(),
                            choices.withPercent(20));
                }
            }
            case 6, 7 -> deleteMessages(selection);
            case 8 -> actions.expungeMessages(selection, choices.withPercent(50));
            case 9, 10 -> {
                if (supportsMove || !mayAddMessages) {
                    actions.transferMessages(selection, pickDestination(), true);
                } else {
                    actions.transferMessages(selection, pickDestination(), false);
                    // A deletion on another connection knows nothing of the copy.
                    deleteMessages(choices.withPercent(50) ? selection.withCopied() : selection);
                }
            }
            case 11 -> actions.transferMessages(selection, choices.pickFolder(), false);
            default -> actions.appendEmail(pickEmail(70), choices.pickFolder(), choices.pickFlags());
        }
    }

    /** Some programs show a cached body, and some mark a message read only as part of moving or deleting it. */
    private void markRead(UidSelection selection) {
        boolean fetchesBody = choices.withPercent(80);
        if (fetchesBody) {
            actions.fetchMessages(selection, true);
        }
        actions.storeFlags(selection, ADD, Set.of("\\Seen"), fetchesBody && choices.withPercent(50));

        if (choices.withPercent(15)) {
            deleteMessages(selection);
        } else if (choices.withPercent(15)) {
            actions.transferMessages(selection, choices.pickFolder(), true);
        }
    }

    private void deleteMessages(UidSelection selection) {
        actions.storeFlags(selection, ADD, Set.of("\\Deleted"), false);
        if (choices.withPercent(80)) {
            actions.expungeMessages(selection, choices.withPercent(50));
        }
    }

    private void runFolderAction() {
        String name = pickUserFolder();
        String otherName = pickUserFolder();
        if (choices.withPercent(15)) {
            actions.setSubscription(name, choices.withPercent(60));
        } else if (!mailbox.model.hasFolder(name) && choices.withPercent(10)) {
            actions.renameFolder("INBOX", name);
        } else if (!mailbox.model.hasFolder(name) || choices.withPercent(5)) {
            actions.createFolder(name);
        } else if (!mailbox.model.hasFolder(otherName)) {
            actions.renameFolder(name, otherName);
        } else {
            actions.deleteFolder(name);
        }
    }

    private String pickUserFolder() {
        return choices.pickOne(choices.withPercent(15) ? SUBFOLDERS : Choices.USER_FOLDERS);
    }

    private String pickDestination() {
        List<String> subfolders =
                SUBFOLDERS.stream().filter(mailbox.model::hasFolder).toList();
        return !subfolders.isEmpty() && choices.withPercent(25) ? choices.pickOne(subfolders) : choices.pickFolder();
    }

    /** Often repeats the last selection, since the rules concern several verbs on one message. */
    private UidSelection pickSelection() {
        if (lastSelection == null || choices.withPercent(65)) {
            lastSelection = createSelection(choices.withPercent(stalePercent));
        }
        return lastSelection;
    }

    private UidSelection createSelection(boolean stale) {
        Observation observation = mailbox.getObservation();
        List<Long> folderIds = new ArrayList<>(stale ? mailbox.forwards.listFolderIds() : List.of());
        if (folderIds.isEmpty() || choices.withPercent(25)) {
            observation
                    .contents()
                    .messages()
                    .keySet()
                    .forEach(key -> folderIds.add(observation.uids().get(key).folderId()));
        }
        long folderId = folderIds.isEmpty() ? observation.folders().get("INBOX").id() : choices.pickOne(folderIds);
        Set<Long> present = observation.listFolder(folderId).keySet();
        TreeSet<Long> candidates = new TreeSet<>(present);
        for (long uid : stale ? mailbox.uidChecker.getAssignedUids(folderId) : Set.<Long>of()) {
            if (mailbox.forwards.find(folderId, uid) != null || choices.withPercent(30)) {
                candidates.add(uid);
            }
        }
        if (candidates.isEmpty()) {
            return new UidSelection(folderId, Set.of(1L), UidSet.EMPTY, true);
        }
        long firstUid = choices.pickOne(candidates);
        if (stale && choices.withPercent(25)) {
            UidSet range = UidSet.ofRange(firstUid, firstUid + choices.pickBelow(3));
            Set<Long> uids = new TreeSet<>(present);
            uids.removeIf(uid -> !range.contains(uid));
            return new UidSelection(folderId, uids, range, choices.withPercent(30));
        }
        Set<Long> uids = choices.pickSubset(candidates, choices.pickOne(List.of(0, 0, 0, 50, 100)));
        uids.add(firstUid);
        return new UidSelection(folderId, uids, UidSet.EMPTY, !stale);
    }
}
