package org.mailrewind.store.cutover;

import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutboxState;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.model.proto.UserFilterDiff;
import org.mailrewind.store.OutboxTable;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.StoredMailbox;

/** Applies a cutover's changes to the scripts and the outbox. Their rows hold its position, so the apply thread writes them. */
final class UserFilterCutover {
    private UserFilterCutover() {}

    /** The caller writes the head of {@code mailbox}. */
    static void applyDiff(StoredMailbox mailbox, UserFilterDiff diff, long position) {
        ScriptTable table = new ScriptTable(mailbox);
        if (diff.hasScripts()) {
            ScriptSet.Builder scripts = diff.getScripts().toBuilder();
            for (ScriptEntry.Builder script : scripts.getScriptsBuilderList()) {
                if (script.getVersion() == 0) {
                    script.setVersion(position);
                    table.putSource(position, diff.getInstalledSourceBytes());
                }
            }
            table.replaceSet(scripts.build(), position);
        }
        OutboxTable outbox = new OutboxTable(mailbox);
        diff.getWithdrawalsList()
                .forEach(entry ->
                        outbox.withdrawMail(entry.getEmailId(), entry.getMail().getAction(), position));
        for (OutboxEntry entry : diff.getLateForwardsList()) {
            outbox.queueMail(entry, position);
            if (entry.getState() == OutboxState.OUTBOX_STATE_REFUSED) {
                outbox.updateQueuedEntry(
                        entry, queued -> queued.setState(entry.getState()).setHasLostAnswer(true));
            }
        }
        for (OutboxEntry change : diff.getFallbackChangesList()) {
            outbox.updateQueuedEntry(change, queued -> queued.setFallback(change.getFallback()));
        }
    }
}
