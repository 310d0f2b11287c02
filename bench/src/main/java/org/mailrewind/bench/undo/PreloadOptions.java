package org.mailrewind.bench.undo;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.incident.Variant;
import picocli.CommandLine.Option;

/** The options of the load phase: old mail, one large mailbox, and the order of the history. */
public final class PreloadOptions {
    @Option(
            names = "--preexisting-messages",
            paramLabel = "N",
            description = "Messages in every mailbox before the window (default: 0, or 50 with --realistic).")
    private @Nullable Integer preexistingMessageCount;

    @Option(
            names = "--older-verbs",
            paramLabel = "N",
            description = "Further verbs in every mailbox before the window (default: 0, or 100 with --realistic).")
    private @Nullable Integer olderVerbCount;

    @Option(
            names = "--large-mailbox-messages",
            paramLabel = "N",
            description = "Additional messages in one mailbox, including its changes (default: 0).")
    int largeMailboxMessageCount;

    @Option(
            names = "--large-mailbox-changes",
            paramLabel = "N",
            description = "How many of those are misfiled in the window (default: 0).")
    int largeMailboxChangeCount;

    @Option(
            names = "--passes",
            paramLabel = "N",
            description = "Visits in which each mailbox's history is written; more scatter it further on the disk"
                    + " (default: ${DEFAULT-VALUE}).")
    int passCount = 4;

    @Option(
            names = "--user-script-percent",
            paramLabel = "N",
            description = "Mailboxes with a Sieve script of their own; needs --verb-api (default: 0).")
    int userScriptPercent;

    int getPreexistingMessageCount(Variant variant) {
        return Objects.requireNonNullElse(preexistingMessageCount, variant.realistic() ? 50 : 0);
    }

    int getOlderVerbCount(Variant variant) {
        return Objects.requireNonNullElse(olderVerbCount, variant.realistic() ? 100 : 0);
    }

    /** Throws {@link IllegalArgumentException} for an option that is out of range. */
    public void validate(boolean usesVerbApi) {
        if (userScriptPercent < 0 || userScriptPercent > 100) {
            throw new IllegalArgumentException("--user-script-percent must be from 0 to 100");
        }
        if (userScriptPercent > 0 && !usesVerbApi) {
            throw new IllegalArgumentException("--user-script-percent needs --verb-api");
        }
        if (passCount < 1) {
            throw new IllegalArgumentException("--passes must be positive");
        }
        if ((preexistingMessageCount != null && preexistingMessageCount < 0)
                || (olderVerbCount != null && olderVerbCount < 0)) {
            throw new IllegalArgumentException("--preexisting-messages and --older-verbs cannot be negative");
        }
        if (largeMailboxChangeCount < 0 || largeMailboxChangeCount > largeMailboxMessageCount) {
            throw new IllegalArgumentException("--large-mailbox-changes must be from 0 to --large-mailbox-messages");
        }
    }
}
