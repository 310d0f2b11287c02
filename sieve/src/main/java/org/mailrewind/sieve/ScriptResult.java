package org.mailrewind.sieve;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a script has decided.
 *
 * @param targets one per folder, in the order that the script first named them; empty if no copy is kept
 * @param error the cause of a runtime error, after which the only target is INBOX and there is no outbound action
 */
public record ScriptResult(
        List<SieveTarget> targets,
        List<OutboundAction> outboundActions,
        @Nullable String error) {}
