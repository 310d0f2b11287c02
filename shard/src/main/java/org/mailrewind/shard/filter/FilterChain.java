package org.mailrewind.shard.filter;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.OutgoingAction;
import org.mailrewind.model.proto.OutgoingMail;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.sieve.OutboundAction;
import org.mailrewind.sieve.ScriptResult;
import org.mailrewind.sieve.SieveInput;

/** Runs a user's script after the site filter, in the one way that live delivery and replay share. */
public final class FilterChain {
    /** Keeps the ids of users' {@code duplicate} tests apart from the site filter's. No Sieve string has a NUL. */
    private static final String HANDLE_PREFIX = "\0user:";

    /**
     * One delivery, as in {@link SieveInput}.
     *
     * @param address the mailbox's own address
     * @param header the header block as the store keeps it, or at least the program's {@link UserProgram#findFields}
     * @param omittedHeaderBytes what {@code header} lacks of the block
     */
    public record Input(
            String address,
            Envelope envelope,
            int sizeBytes,
            long timeMs,
            ByteBuffer header,
            EmailSource email,
            Predicate<String> folderExists,
            DuplicateTracker duplicates,
            int omittedHeaderBytes) {}

    /**
     * The result of both filters.
     *
     * @param error the cause of a runtime error, after which the verdict is the site filter's; otherwise empty
     */
    public record Result(Verdict verdict, List<OutgoingMail> outgoingMail, String error) {
        public List<OutgoingAction> listActions() {
            return outgoingMail.stream().map(OutgoingMail::getAction).toList();
        }
    }

    private FilterChain() {}

    /** Returns whether the site filter keeps the email, so that the user's script runs. */
    public static boolean reachesUser(Verdict siteVerdict) {
        return findInboxTarget(siteVerdict) != null;
    }

    /** Requires that {@code siteVerdict} {@link #reachesUser}. It never waits, and {@code memory} may grow. */
    public static Result evaluateDelivery(
            Verdict siteVerdict, UserProgram program, Input input, MemoryBudget.Reservation memory) {
        ScriptResult result = program.evaluate(
                new SieveInput(
                        input.envelope().getSender(),
                        input.envelope().getRecipient(),
                        input.sizeBytes(),
                        input.header(),
                        input.email(),
                        input.folderExists(),
                        (handle, id, window, renews) ->
                                input.duplicates().testAndTrack(HANDLE_PREFIX + handle, id, window, renews)),
                input.timeMs(),
                input.omittedHeaderBytes(),
                memory);
        if (result.error() != null) {
            if (program.getLevel().isAtLeast(FeatureLevel.RELEASE_0_5)) {
                input.duplicates().cancelTracking();
            }
            return new Result(siteVerdict, List.of(), result.error());
        }
        Verdict verdict = replaceInboxTarget(siteVerdict, FilterEvaluator.toVerdict(result.targets()));
        List<OutgoingMail> outgoingMail = new ArrayList<>(0);
        boolean hasDroppedForward = false;
        for (OutboundAction action : result.outboundActions()) {
            OutgoingMail mail = new OutgoingPolicy(input).prepareMail(action, verdict);
            if (mail != null) {
                outgoingMail.add(mail);
            }
            hasDroppedForward |= mail == null && action instanceof OutboundAction.Redirect;
        }
        return new Result(
                hasDroppedForward && lacksUserTarget(siteVerdict, verdict) ? siteVerdict : verdict, outgoingMail, "");
    }

    /** Returns whether the user's script has added no target to the chain's {@code verdict}. */
    public static boolean lacksUserTarget(Verdict siteVerdict, Verdict verdict) {
        return verdict.getTargetsCount() < siteVerdict.getTargetsCount();
    }

    /** The user's targets inherit the flags of the target that they replace. */
    private static Verdict replaceInboxTarget(Verdict siteVerdict, Verdict userVerdict) {
        Target inbox = Objects.requireNonNull(findInboxTarget(siteVerdict));
        Verdict.Builder verdict = siteVerdict.toBuilder()
                .removeTargets(siteVerdict.getTargetsList().indexOf(inbox));
        for (Target target : userVerdict.getTargetsList()) {
            FlagSet flags = Flags.add(target.getFlags(), inbox.getFlags());
            verdict.addTargets(
                    inbox.hasFlags() && flags.getKeywordsCount() <= Flags.MAX_KEYWORD_COUNT
                            ? target.toBuilder().setFlags(flags).build()
                            : target);
        }
        return verdict.build();
    }

    private static @Nullable Target findInboxTarget(Verdict verdict) {
        for (int index = 0; index < verdict.getTargetsCount(); index++) {
            if (verdict.getTargets(index).getFolder().equals(FolderNames.INBOX)) {
                return verdict.getTargets(index);
            }
        }
        return null;
    }
}
