package org.mailrewind.sieve;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.FlagSet;

/** A compiled control command or action. */
sealed interface Command {
    /** Runs the first branch whose condition holds; {@code else} has a constant condition. */
    record If(List<Branch> branches) implements Command {}

    record Branch(Condition condition, List<Command> block) {}

    record Stop() implements Command {}

    record Discard() implements Command {}

    /**
     * {@code fileinto} or {@code keep}.
     *
     * @param flags the {@code :flags} argument, or null for the flags that the script has set so far
     */
    record FileInto(String folder, @Nullable FlagSet flags, boolean create, boolean copy) implements Command {}

    record ChangeFlags(FlagOperation operation, FlagSet flags) implements Command {}
}
