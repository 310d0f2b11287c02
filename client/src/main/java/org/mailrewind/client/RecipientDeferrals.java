package org.mailrewind.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.mailrewind.client.proto.CheckRecipient;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.model.Sha256;

/**
 * A shard leader's record of the recipients that refused an email which other recipients stored. SMTP has one reply for them
 * all, so the sender repeats the transaction on any front-end, and only a refusal at RCPT lets the others finish. A deferral
 * lasts until they have, because RCPT cannot tell the retry from another email of that sender and declared size. A lost
 * deferral costs one more retry. Thread-safe.
 */
public final class RecipientDeferrals {
    private static final int MAX_ENTRY_COUNT = 4096;

    /** Exceeds the interval between an MTA's early retries. */
    private static final Duration TIMEOUT = Duration.ofHours(2);

    private record Deferral(ByteString fingerprint, FailureCode code, long startNanos) {}

    private final SequencedMap<ByteString, Deferral> deferrals = new LinkedHashMap<>();

    /** Returns a {@code deferral_key}. {@code declaredSizeBytes} is zero for a transaction without SIZE. */
    public static ByteString computeKey(String sender, long declaredSizeBytes, String recipient) {
        return ByteString.copyFrom(
                Sha256.createDigest().digest((sender + '\0' + declaredSizeBytes + " " + recipient).getBytes(UTF_8)));
    }

    /** Applies the {@code deferral_change} of {@code check}. Without one, throws {@link RefusedException} if its key is deferred. */
    public synchronized void applyCheck(CheckRecipient check) {
        ByteString key = check.getDeferralKey();
        Deferral deferral = deferrals.get(key);
        switch (check.getDeferralChangeCase()) {
            case DEFER_FOR_QUOTA -> addDeferral(key, check.getDeferForQuota(), FailureCode.FAILURE_CODE_OVER_QUOTA);
            case DEFER_FOR_HEADER ->
                addDeferral(key, check.getDeferForHeader(), FailureCode.FAILURE_CODE_LIMIT_EXCEEDED);
            case END_DEFERRAL -> {
                if (deferral != null && deferral.fingerprint().equals(check.getEndDeferral())) {
                    deferrals.remove(key);
                }
            }
            case DEFERRALCHANGE_NOT_SET -> {
                if (deferral != null && System.nanoTime() - deferral.startNanos() < TIMEOUT.toNanos()) {
                    throw new RefusedException(deferral.code(), "the deferral_key has a deferral");
                }
            }
        }
    }

    public synchronized void clearDeferrals() {
        deferrals.clear();
    }

    private void addDeferral(ByteString key, ByteString fingerprint, FailureCode code) {
        // A parsed field can share the buffer of its request.
        deferrals.putLast(
                ByteString.copyFrom(key.toByteArray()),
                new Deferral(ByteString.copyFrom(fingerprint.toByteArray()), code, System.nanoTime()));
        if (deferrals.size() > MAX_ENTRY_COUNT) {
            deferrals.pollFirstEntry();
        }
    }
}
