package org.mailrewind.sieve;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.FlagSet;

/** A compiled control command or action. */
sealed interface Command {
    /** How a block has ended. */
    enum ControlFlow {
        CONTINUE,
        RETURN,
        STOP
    }

    /** Runs the first branch whose condition holds; {@code else} has a constant condition. */
    record If(List<Branch> branches) implements Command {}

    record Branch(Condition condition, List<Command> block) {}

    record Stop() implements Command {}

    record Discard() implements Command {}

    /**
     * {@code fileinto} or {@code keep}.
     *
     * @param flags the {@code :flags} argument, or else the flags that the script has set so far
     */
    record FileInto(
            Function<Evaluation, String> folder, Function<Evaluation, FlagSet> flags, boolean create, boolean copy)
            implements Command {}

    /** Changes the flags in {@code variable} or, if that is null, the flags that actions use by default. */
    record ChangeFlags(FlagOperation operation, @Nullable String variable, Function<Evaluation, FlagSet> flags)
            implements Command {}

    record SetVariable(String name, Function<Evaluation, String> value) implements Command {}

    /** With {@code copy}, the implicit keep remains. */
    record SendMail(Function<Evaluation, OutboundAction> action, boolean copy) implements Command {}

    record Include(String name, boolean once, boolean optional) implements Command {}

    record Return() implements Command {}

    record DeclareGlobals(List<String> names) implements Command {}
}
