package org.mailrewind.replay.family;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Collections;
import org.mailrewind.model.EmailId;
import org.mailrewind.replay.ReplaySource;
import org.mailrewind.replay.plan.Differences;

/** Rule 2: finds the emails that rule 10 may reinstate in only one plan, because only that plan deletes another edition. */
final class ReliedEditions {
    private ReliedEditions() {}

    /** Such an email was kept live at the deletion. So it still has a message, or a later record has removed that. */
    static void addAffectedEmails(Differences differences, ReplaySource source) {
        Long2LongMap deletionsByHash = new Long2LongOpenHashMap(0);
        for (Long2LongMap.Entry deletion : differences.takeDeletions().long2LongEntrySet()) {
            long hash = source.findMessageIdHash(new EmailId(deletion.getLongKey()));
            if (hash != 0) {
                deletionsByHash.mergeLong(hash, deletion.getLongValue(), Math::min);
            }
        }
        if (deletionsByHash.isEmpty()) {
            return;
        }
        for (Long2LongMap.Entry deletion : deletionsByHash.long2LongEntrySet()) {
            source.listLiveEmails(deletion.getLongKey())
                    .forEach(id -> differences.addEmail(id.value(), deletion.getLongValue()));
        }
        source.visitRecords(Collections.min(deletionsByHash.values()), outline -> {
            switch (outline.getAction()) {
                case EXPUNGE, PURGE, DELETE_FOLDER, CUTOVER ->
                    outline.visitEmailIds(emailId -> {
                        long position = deletionsByHash.get(source.findMessageIdHash(new EmailId(emailId)));
                        if (position != 0 && position < outline.getPosition()) {
                            differences.addEmail(emailId, position);
                        }
                    });
                default -> {}
            }
        });
    }
}
