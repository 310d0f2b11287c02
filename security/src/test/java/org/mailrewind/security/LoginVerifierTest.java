package org.mailrewind.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.security.LoginVerifier.Result;

class LoginVerifierTest {
    private static final String HASH = PasswordHashes.hashPassword("right");
    private static final InetAddress CLIENT = InetAddress.ofLiteral("2001:db8::1");
    private static final InetAddress SAME_SUBNET = InetAddress.ofLiteral("2001:db8::2");
    private static final InetAddress OTHER_CLIENT = InetAddress.ofLiteral("192.0.2.1");

    private final AtomicLong clockNanos = new AtomicLong();

    @AutoClose
    private final LoginVerifier verifier = new LoginVerifier(1, new SimpleMeterRegistry(), clockNanos::get);

    @Test
    void acceptsOnlyTheCurrentPasswordOfAnExistingMailbox() {
        assertThat(verifier.verifyLogin("ann", "right", HASH, CLIENT).join()).isEqualTo(Result.ACCEPTED);
        assertThat(verifier.verifyLogin("ann", "wrong", HASH, CLIENT).join()).isEqualTo(Result.REJECTED);
        assertThat(verifier.verifyLogin("ann", "right", null, CLIENT).join()).isEqualTo(Result.REJECTED);
        assertThat(verifier.verifyLogin("ann", "right", PasswordHashes.hashPassword("new"), CLIENT)
                        .join())
                .isEqualTo(Result.REJECTED);
    }

    @Test
    void parallelLoginsWithTheRightPasswordAreNotThrottled() {
        List<CompletableFuture<Result>> results = IntStream.range(0, 500)
                .mapToObj(_ -> verifier.verifyLogin("ann", "right", HASH, CLIENT))
                .toList();
        assertThat(results).allSatisfy(result -> assertThat(result.join()).isEqualTo(Result.ACCEPTED));
        assertThat(verifier.verifyLogin("ann", "right", HASH, CLIENT)).isCompletedWithValue(Result.ACCEPTED);
    }

    @Test
    void guessingThrottlesOnlyThatClientAndLoginForALimitedTime() {
        assertThat(verifier.verifyLogin("ann", "right", HASH, CLIENT).join()).isEqualTo(Result.ACCEPTED);
        for (int index = 0; index < 2 * LoginVerifier.FREE_FAILURE_COUNT; index++) {
            verifier.verifyLogin("ann", "guess" + index, HASH, CLIENT);
        }
        assertThat(verifier.verifyLogin("ann", "right", HASH, SAME_SUBNET).join())
                .isEqualTo(Result.THROTTLED);
        assertThat(verifier.verifyLogin("bob", "right", HASH, CLIENT).join()).isEqualTo(Result.ACCEPTED);
        assertThat(verifier.verifyLogin("ann", "right", HASH, OTHER_CLIENT).join())
                .isEqualTo(Result.ACCEPTED);

        clockNanos.addAndGet(LoginVerifier.FAILURE_INTERVAL
                .multipliedBy(LoginVerifier.FREE_FAILURE_COUNT)
                .toNanos());
        assertThat(verifier.verifyLogin("ann", "right", HASH, CLIENT).join()).isEqualTo(Result.ACCEPTED);
    }

    @Test
    void missingMailboxesDoNotShareACachedResult() {
        assertThat(verifier.verifyLogin("missing1", "guess", null, CLIENT).join())
                .isEqualTo(Result.REJECTED);
        IntStream.range(0, 10_000)
                .forEach(index -> verifier.verifyLogin("user" + index, "guess" + index, HASH, CLIENT));
        assertThat(verifier.verifyLogin("missing2", "guess", null, CLIENT)).isNotDone();
    }

    @Test
    void anotherClientOvertakesAFlood() {
        List<CompletableFuture<Result>> flood = IntStream.range(0, 10_000)
                .mapToObj(index -> verifier.verifyLogin("user" + index, "guess" + index, HASH, CLIENT))
                .toList();
        assertThat(verifier.verifyLogin("ann", "right", HASH, OTHER_CLIENT).join())
                .isEqualTo(Result.ACCEPTED);
        assertThat(flood.getLast()).isNotDone();
    }
}
