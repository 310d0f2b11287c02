package org.mailrewind.shard.undo.state;

import org.mailrewind.model.EmailId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.store.EmailTable;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.body.DamagedContentException;
import org.mailrewind.store.body.Verification;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A repair discards an email only on the result of a real scan, and on bytes that match their digests. */
public final class DiscardChecks {
    private static final Logger LOG = LoggerFactory.getLogger(DiscardChecks.class);
    private static final int VERIFIED_STEP_BYTES = 1 << 20;

    private DiscardChecks() {}

    /** Returns whether the rescan of {@code repair} may have computed {@code answer} from recorded symbols. */
    static boolean isRescored(ResolvedRepair repair, ScanAnswer answer) {
        // Release 0.4.0 marked only the scans that had a record.
        return RulesVersion.fromStoredNumber(repair.getRulesVersion()).isAtLeast(RulesVersion.V5)
                ? answer.getIsRescored()
                : repair.getRepair().getRescan().getRescore() && !answer.getIsShareable();
    }

    /** Returns whether the email's header block, and with {@code includesBody} all its bytes, match their digests. */
    public static boolean isIntact(StoredMailbox mailbox, EmailId id, boolean includesBody) {
        EmailTable emails = mailbox.getEmails();
        StoredEmail email = emails.get(id);
        int sizeBytes = includesBody ? email.sizeBytes() : email.headerSizeBytes();
        try {
            for (long start = 0; start < sizeBytes; start += VERIFIED_STEP_BYTES) {
                int end = (int) Math.min(sizeBytes, start + VERIFIED_STEP_BYTES);
                emails.read(id, email, (int) start, end, Verification.REQUIRED);
            }
            return true;
        } catch (DamagedContentException e) {
            LOG.warn("A repair does not discard an email: {}", e.getMessage());
            return false;
        }
    }
}
