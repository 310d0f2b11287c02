package org.mailrewind.faulttests.history;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A write or a repair that gives one attribute of a mailbox's emails a value. Every attribute starts as 0. A mailbox's
 * changes of one attribute are sequential.
 *
 * @param attribute {@link #SITE_FILTER}, {@link #USER_FILTER}, {@link #ACTIVE_SCRIPT}, or a keyword, whose values are 0 and 1
 * @param interval when the change took effect; it ends at {@link Long#MAX_VALUE} if that was never confirmed
 * @param since for a repair of verdicts, when its range began; otherwise null
 * @param subjects the emails that a write named, or null for all
 * @param revert when the repair was reverted; {@link Repair#NEVER} if it is in force
 */
public record AttributeChange(
        String attribute,
        int value,
        Interval interval,
        @Nullable Interval since,
        @Nullable Set<String> subjects,
        Interval revert) {
    /** The number of the site filter that decided an email, which adds it to this prefix as a keyword. */
    public static final String SITE_FILTER = "site";

    /** The same for the user's script. An odd one files {@link EmailKind#MISFILED} mail into Archive. */
    public static final String USER_FILTER = "user";

    /** The number of the script that decides new mail. */
    public static final String ACTIVE_SCRIPT = "script";

    public static AttributeChange createWrite(
            String attribute, int value, Interval interval, @Nullable Set<String> subjects) {
        return new AttributeChange(attribute, value, interval, null, subjects, Repair.NEVER);
    }

    public static AttributeChange createRepair(String attribute, int value, Interval commit, Interval since) {
        return new AttributeChange(attribute, value, commit, since, null, Repair.NEVER);
    }

    public AttributeChange withRevert(Interval revertCommit) {
        return new AttributeChange(attribute, value, interval, since, subjects, revertCommit);
    }
}
