package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.FlagSet;

/** The actions that one run has taken so far, those of its included scripts too. */
final class ActionList {
    private static final ScriptResult KEEP_IN_INBOX =
            new ScriptResult(List.of(new SieveTarget(FolderNames.INBOX, List.of(), false)), List.of(), null);

    private final List<SieveTarget> targets = new ArrayList<>(1);
    private List<OutboundAction> outboundActions = List.of();
    private FlagSet flags = Flags.NONE;
    private boolean implicitKeep = true;

    /** RFC 5228 2.10.6: a runtime error cancels the script's actions and keeps the email. */
    static ScriptResult createErrorResult(String error) {
        return new ScriptResult(KEEP_IN_INBOX.targets(), List.of(), error);
    }

    /** Returns the flags of the implicit keep, and of actions without {@code :flags}. */
    FlagSet getFlags() {
        return flags;
    }

    void setFlags(FlagSet newFlags) {
        flags = newFlags;
    }

    void cancelImplicitKeep() {
        implicitKeep = false;
    }

    /** A folder that is named again keeps its index and takes the later flags (RFC 5232 section 3). */
    void addTarget(String folder, FlagSet targetFlags, boolean create) {
        List<String> flagNames = Flags.isEmpty(targetFlags) ? List.of() : List.copyOf(Flags.toNames(targetFlags));
        for (int index = 0; index < targets.size(); index++) {
            if (targets.get(index).folder().equals(folder)) {
                targets.set(
                        index,
                        new SieveTarget(
                                folder, flagNames, create || targets.get(index).create()));
                return;
            }
        }
        if (targets.size() <= SieveScript.MAX_TARGET_COUNT) {
            targets.add(new SieveTarget(folder, flagNames, create));
        }
    }

    /** A repeated redirect counts once (RFC 5228 2.10.3). */
    void addOutboundAction(OutboundAction action) {
        boolean isRedirect = action instanceof OutboundAction.Redirect;
        if (isRedirect && outboundActions.contains(action)) {
            return;
        }
        long earlierCount =
                outboundActions.stream().filter(action.getClass()::isInstance).count();
        if (isRedirect && earlierCount == UserScript.MAX_REDIRECT_COUNT) {
            throw new SieveRuntimeException("the script redirects to more than " + earlierCount + " addresses");
        }
        if (!isRedirect && earlierCount > 0) {
            throw new SieveRuntimeException("'vacation' and 'reject' may each run only once for an email");
        }
        outboundActions =
                Stream.concat(outboundActions.stream(), Stream.of(action)).toList();
    }

    ScriptResult buildResult() {
        if (implicitKeep) {
            if (targets.isEmpty() && outboundActions.isEmpty() && flags.equals(Flags.NONE)) {
                return KEEP_IN_INBOX;
            }
            addTarget(FolderNames.INBOX, flags, false);
        }
        if (targets.size() > SieveScript.MAX_TARGET_COUNT) {
            return createErrorResult("the script files into more than " + SieveScript.MAX_TARGET_COUNT + " folders");
        }
        for (int index = 0; index < targets.size(); index++) {
            if (hasExcessKeywords(targets.get(index))) {
                return createErrorResult("the script sets more than " + Flags.MAX_KEYWORD_COUNT + " keywords");
            }
        }
        if (targets.size() + outboundActions.size() > 1
                && outboundActions.stream().anyMatch(OutboundAction.Reject.class::isInstance)) {
            // RFC 5429 2.4
            return createErrorResult("'reject' conflicts with keep, fileinto, redirect and vacation");
        }
        return new ScriptResult(
                targets.size() == 1 ? List.of(targets.getFirst()) : List.copyOf(targets), outboundActions, null);
    }

    private static boolean hasExcessKeywords(SieveTarget target) {
        return target.flags().size() > Flags.MAX_KEYWORD_COUNT
                && target.flags().stream().filter(Flags::isValidKeyword).count() > Flags.MAX_KEYWORD_COUNT;
    }
}
