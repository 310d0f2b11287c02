package org.mailrewind.shard.filter;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.commons.codec.digest.DigestUtils;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.OutgoingAction;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.OutgoingMail;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verdict;

/** What live delivery and replay derive alike from a script's outgoing mail, from feature level 5. Stored records depend on the results. */
public final class OutgoingActions {
    private OutgoingActions() {}

    /** Returns the action of {@code mail} with its {@code content_digest}. */
    public static OutgoingAction addDigest(OutgoingMail mail) {
        if (mail.getAction().getKind() == OutgoingKind.OUTGOING_KIND_FORWARD) {
            return mail.getAction();
        }
        // No Sieve string has a NUL.
        String content = String.join(
                "\0",
                mail.getText(),
                mail.getSubject(),
                mail.getFrom(),
                Boolean.toString(mail.getIsMime()),
                Boolean.toString(mail.getIsDeliveryFailure()),
                Long.toString(mail.getPeriodMs()));
        return mail.getAction().toBuilder()
                .setContentDigest(ByteBuffer.wrap(DigestUtils.sha256(content)).getLong() | 1)
                .build();
    }

    /** Returns whether {@code action} cancels the implicit keep, so that the email needs a fallback if it is not sent. */
    public static boolean replacesCopy(OutgoingAction action) {
        return action.getKind() != OutgoingKind.OUTGOING_KIND_VACATION;
    }

    /**
     * Returns {@code OutboxEntry.fallback} for a delivery.
     *
     * @param siteVerdict as the user's script got it
     * @param verdict the result of both filters
     */
    public static Verdict computeFallback(Verdict siteVerdict, Verdict verdict, List<OutgoingAction> actions) {
        if (!FilterChain.lacksUserTarget(siteVerdict, verdict)
                || actions.stream().noneMatch(OutgoingActions::replacesCopy)) {
            return Verdict.getDefaultInstance();
        }
        Verdict.Builder fallback = Verdict.newBuilder();
        Target inbox = Target.getDefaultInstance();
        for (Target target : siteVerdict.getTargetsList()) {
            if (target.getFolder().equals(FolderNames.INBOX)) {
                inbox = target.toBuilder().clearCreate().build();
            } else {
                fallback.addTargetsBuilder().setFolder(target.getFolder());
            }
        }
        return fallback.addTargets(inbox).build();
    }
}
