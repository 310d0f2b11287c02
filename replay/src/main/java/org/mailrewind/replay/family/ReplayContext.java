package org.mailrewind.replay.family;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.rules.Family;
import org.mailrewind.model.rules.RuleContext;
import org.mailrewind.replay.ReplayPlan;
import org.mailrewind.replay.plan.Planner;

/** What the families of one mailbox share, and the rules' view of it at the record being replayed. */
final class ReplayContext implements RuleContext {
    final ReplayPlan plan;
    final @Nullable FamilyTrie trie;
    final long openUndo;
    final Planner planner;
    final EmailLinks links;
    final ChangeReasons reasons;
    final ChangedVerdicts changedVerdicts = new ChangedVerdicts();
    final KeywordSets keywordSets = new KeywordSets();

    /** The sum of {@link FamilyReplay#getMessageCount} over all families. */
    long messageCount;

    /** Set while {@link MemoizedFamilies} replays steps, which have no positions. */
    boolean assumesFoldersExist;

    /** Receives each message of the current record whose reason an event can change, or is null. */
    @Nullable
    TouchedMessages touchedMessages;

    private final Map<String, String> folderNames = new HashMap<>(0);
    private long position;
    private Family family = new Family();

    ReplayContext(ReplayPlan plan, Planner planner, @Nullable FamilyTrie trie) {
        this.plan = plan;
        this.trie = trie;
        this.openUndo = plan.getOpenRepair().undo();
        this.planner = planner;
        this.links = new EmailLinks(plan.getStartPosition());
        this.reasons = new ChangeReasons(plan);
    }

    /** Returns this context, set to the record at {@code recordPosition} for {@code repairedFamily}. */
    RuleContext selectRecord(long recordPosition, Family repairedFamily) {
        position = recordPosition;
        family = repairedFamily;
        return this;
    }

    /** Returns an equal message that shares its folder name and its flags with others, and its ids with {@code previous}. */
    Message internMessage(Message message, @Nullable Message previous) {
        Message ids = previous == null ? message : previous;
        return new Message(
                ids.id(),
                ids.emailId(),
                folderNames.computeIfAbsent(message.folder(), name -> name),
                internFlags(message.flags()),
                message.isClientObserved(),
                0,
                message.guard());
    }

    @Override
    public boolean hasFolder(String name) {
        return assumesFoldersExist || planner.getNewPlan().getFolders().hasFolderAfter(name, position);
    }

    @Override
    public long getContentId(EmailId emailId) {
        return links.getContentId(emailId.value());
    }

    @Override
    public void reportEvent(MessageId id, Event event) {
        reasons.recordEvent(id, event, position);
        Message message = Objects.requireNonNull(family.findMessage(id));
        changedVerdicts.recordEvent(message, event);
        if (touchedMessages != null) {
            touchedMessages.addMessage(message);
        }
    }

    @Override
    public FlagSet internFlags(FlagSet flags) {
        return keywordSets.intern(flags);
    }
}
