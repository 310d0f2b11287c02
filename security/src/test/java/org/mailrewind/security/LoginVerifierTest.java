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
    private int guessCount;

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
        for (int index = 0; index < 2 * GuessThrottle.FREE_FAILURE_COUNT; index++) {
            verifier.verifyLogin("ann", "guess" + index, HASH, CLIENT);
        }
        assertThat(verifier.verifyLogin("ann", "right", HASH, SAME_SUBNET).join())
                .isEqualTo(Result.THROTTLED);
        assertThat(verifier.verifyLogin("bob", "right", HASH, CLIENT).join()).isEqualTo(Result.ACCEPTED);
        assertThat(verifier.verifyLogin("ann", "right", HASH, OTHER_CLIENT).join())
                .isEqualTo(Result.ACCEPTED);

        clockNanos.addAndGet(GuessThrottle.FAILURE_INTERVAL
                .multipliedBy(GuessThrottle.FREE_FAILURE_COUNT)
                .toNanos());
        assertThat(verifier.verifyLogin("ann", "right", HASH, CLIENT).join()).isEqualTo(Result.ACCEPTED);
    }

    @Test
    void guessesOnManyLoginsSlowOnlyTheFirstLoginsOfTheirClient() {
        assertThat(verifier.verifyLogin("ann", "right", HASH, CLIENT).join()).isEqualTo(Result.ACCEPTED);
        for (int index = 0; index < GuessThrottle.CLIENT_FREE_FAILURE_COUNT; index++) {
            assertThat(verifier.verifyLogin("user" + index, "guess" + index, HASH, CLIENT)
                            .join())
                    .isEqualTo(Result.REJECTED);
        }

        // The password's result is cached, so only a delay leaves a future incomplete.
        assertThat(verifier.verifyLogin("ann", "right", HASH, CLIENT)).isCompletedWithValue(Result.ACCEPTED);
        assertThat(verifier.verifyLogin("bob", "right", HASH, OTHER_CLIENT)).isCompletedWithValue(Result.ACCEPTED);
        List<CompletableFuture<Result>> firstLogins = IntStream.range(0, 1000)
                .mapToObj(index -> verifier.verifyLogin("new" + index, "right", HASH, CLIENT))
                .toList();
        assertThat(firstLogins
                        .get(LoginVerifier.MAX_DELAYED_ATTEMPTS_PER_CLIENT)
                        .join())
                .isEqualTo(Result.THROTTLED);
        assertThat(firstLogins.getFirst().join()).isEqualTo(Result.ACCEPTED);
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

    @Test
    void guessesFromManyClientsAreThrottledWithoutLockingOutAKnownClient() {
        assertThat(verifier.verifyLogin("ann", "right", HASH, CLIENT).join()).isEqualTo(Result.ACCEPTED);

        assertThat(countCheckedGuesses(200)).isBetween(30L, 40L);
        assertThat(verifier.verifyLogin("ann", "right", HASH, CLIENT)).isCompletedWithValue(Result.ACCEPTED);
        assertThat(verifier.verifyLogin("bob", "right", HASH, OTHER_CLIENT)).isCompletedWithValue(Result.ACCEPTED);
    }

    @Test
    void clientsThatKeepGuessingDoNotLockOutANewClient() {
        for (int round = 0; round < GuessThrottle.NEW_CLIENT_FAILURE_COUNT; round++) {
            assertThat(countCheckedGuesses(20)).isEqualTo(20);
            clockNanos.addAndGet(GuessThrottle.FAILURE_INTERVAL.multipliedBy(20).toNanos());
        }

        assertThat(countCheckedGuesses(20) + countCheckedGuesses(20) + countCheckedGuesses(20))
                .isBetween(30L, 40L);
        assertThat(verifier.verifyLogin("ann", "right", HASH, OTHER_CLIENT).join())
                .isEqualTo(Result.ACCEPTED);
    }

    @Test
    void onePasswordOnManyLoginsThrottlesOnlyNewClientsWithThatPassword() {
        assertThat(verifier.verifyLogin("ann", "right", HASH, CLIENT).join()).isEqualTo(Result.ACCEPTED);
        String otherHash = PasswordHashes.hashPassword("other");

        List<CompletableFuture<Result>> guesses = IntStream.range(0, 200)
                .mapToObj(index -> verifier.verifyLogin("user" + index, "right", otherHash, CLIENT))
                .toList();

        assertThat(guesses)
                .filteredOn(result -> result.join() != Result.THROTTLED)
                .hasSize(GuessThrottle.SHARED_FREE_FAILURE_COUNT);
        assertThat(verifier.verifyLogin("bob", "right", HASH, OTHER_CLIENT).join())
                .isEqualTo(Result.THROTTLED);
        assertThat(verifier.verifyLogin("ann", "right", HASH, CLIENT).join()).isEqualTo(Result.ACCEPTED);
        assertThat(verifier.verifyLogin("user0", "other", otherHash, CLIENT).join())
                .isEqualTo(Result.ACCEPTED);
        clockNanos.addAndGet(GuessThrottle.FAILURE_INTERVAL.toNanos());
        assertThat(verifier.verifyLogin("bob", "right", HASH, OTHER_CLIENT).join())
                .isEqualTo(Result.ACCEPTED);
    }

    @Test
    void accountsWithTheSamePasswordLogInAtOnce() {
        List<CompletableFuture<Result>> results = IntStream.range(0, 500)
                .mapToObj(index -> verifier.verifyLogin("user" + index, "right", HASH, CLIENT))
                .toList();
        assertThat(results).allSatisfy(result -> assertThat(result.join()).isEqualTo(Result.ACCEPTED));
    }

    /** Sends one new guess from each of {@code clientCount} addresses. */
    private long countCheckedGuesses(int clientCount) {
        return IntStream.range(0, clientCount)
                .mapToObj(index -> verifier.verifyLogin(
                        "ann", "guess" + guessCount++, HASH, InetAddress.ofLiteral("198.51.100." + index)))
                .filter(result -> result.getNow(null) != Result.THROTTLED)
                .count();
    }
}
