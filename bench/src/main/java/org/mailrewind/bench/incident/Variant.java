package org.mailrewind.bench.incident;

import java.io.Serializable;

/**
 * How an incident differs from the standard one.
 *
 * @param realistic whether headers are varied, mail has up to 100 recipients, and users append, copy and manage folders
 * @param dormantPercent the mailboxes without verbs in the window
 * @param affectedPercent the mailboxes that get any mail whose verdict the repair changes
 * @param minChangedPercent the lowest share of such mail in an affected mailbox; shares are log-uniform
 * @param htmlBodies whether bodies have an HTML alternative
 */
public record Variant(
        boolean realistic,
        int dormantPercent,
        int affectedPercent,
        int minChangedPercent,
        int maxChangedPercent,
        BodyTransform bodyTransform,
        boolean htmlBodies)
        implements Serializable {
    public static final Variant STANDARD =
            new Variant(false, 0, 100, MailKind.CHANGED_PERCENT, MailKind.CHANGED_PERCENT, BodyTransform.TEXT, false);
    public static final Variant REALISTIC = new Variant(true, 50, 100, 1, 60, BodyTransform.TEXT, true);

    /** The transform of the filters' body test (RFC 5173). */
    public enum BodyTransform {
        TEXT,
        RAW
    }

    /** Returns the percentage of SMTP transactions that have several recipients. */
    public int getListPercent() {
        return realistic ? 3 : 0;
    }

    boolean hasStandardVerdicts() {
        return affectedPercent == 100
                && minChangedPercent == MailKind.CHANGED_PERCENT
                && maxChangedPercent == MailKind.CHANGED_PERCENT;
    }
}
