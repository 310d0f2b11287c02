package org.mailrewind.shard.machine;

import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.sieve.SieveInput;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.sieve.SieveSyntaxException;
import org.mailrewind.sieve.SieveTarget;

/** Runs a filter in the one way that live delivery, replay and {@code filter test} share. */
public final class FilterEvaluator {
    private FilterEvaluator() {}

    /** Compiles a script, or throws {@link RefusedException} with INVALID_ARGUMENT. */
    public static SieveScript compile(String source) {
        try {
            return SieveScript.compile(source);
        } catch (SieveSyntaxException e) {
            throw new RefusedException(FailureCode.FAILURE_CODE_INVALID_ARGUMENT, String.valueOf(e.getMessage()));
        }
    }

    /**
     * Returns the verdict for one delivery.
     *
     * @param header the header block as the store keeps it
     * @param email read only if a {@code body} test is reached
     */
    public static Verdict evaluate(
            SieveScript script,
            Envelope envelope,
            int sizeBytes,
            ByteBuffer header,
            EmailSource email,
            Predicate<String> folderExists) {
        SieveInput input =
                new SieveInput(envelope.getSender(), envelope.getRecipient(), sizeBytes, header, email, folderExists);
        Verdict.Builder verdict = Verdict.newBuilder();
        for (SieveTarget sieveTarget : script.evaluate(input)) {
            Target.Builder target =
                    Target.newBuilder().setFolder(sieveTarget.folder()).setCreate(sieveTarget.create());
            if (!sieveTarget.flags().isEmpty()) {
                target.setFlags(Flags.parse(sieveTarget.flags()));
            }
            verdict.addTargets(target);
        }
        return verdict.build();
    }

    /** Returns the verdict's first folder, or the empty string for discard. */
    public static String getFirstFolder(Verdict verdict) {
        return verdict.getTargetsCount() == 0 ? "" : verdict.getTargets(0).getFolder();
    }
}
