package org.mailrewind.imap.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.login.Login;
import org.mailrewind.model.Address;
import org.mailrewind.security.LoginVerifier;
import org.mailrewind.security.PasswordHashes;

/** A session that logged in during an upgrade, when its shard had no login epoch. */
class LoginTest {
    private final Account.Builder account =
            Account.newBuilder().setAddress("ann@example.com").setPasswordHash("old");
    private final Login login = Login.readCurrent(
                    _ -> CompletableFuture.completedFuture(
                            MailboxResponse.newBuilder().setAccount(account).build()),
                    new Address(account.getAddress()))
            .join();

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void changedHashEndsTheSessionBeforeAndAfterTheUpgrade(long shardEpoch) {
        account.setPasswordHash("new").setLoginEpoch(shardEpoch);
        assertThatThrownBy(() -> LoginChecks.checkUnlessEnforced(login))
                .hasMessageStartingWith("The password has changed");
    }

    @Test
    void sessionWithTheCurrentHashAdoptsTheEpoch() {
        account.setLoginEpoch(3);
        LoginChecks.checkUnlessEnforced(login);
        assertThat(login.getEpoch()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"secret,1,true", "other,1,false", "secret,0,false", "secret,2,false"})
    void onlyARehashKeepsTheSession(String newPassword, long shardEpoch, boolean isRehash) {
        account.setPasswordHash("{SHA}" + DigestUtils.sha1Hex("secret"));
        Login weakLogin = Login.readCurrent(
                        _ -> CompletableFuture.completedFuture(
                                MailboxResponse.newBuilder().setAccount(account).build()),
                        new Address(account.getAddress()))
                .join();
        try (LoginVerifier verifier = new LoginVerifier(1, new SimpleMeterRegistry())) {
            weakLogin.upgradeWeakHash(verifier, "secret".getBytes(UTF_8));
            account.setPasswordHash(PasswordHashes.hashPassword(newPassword)).setLoginEpoch(shardEpoch);

            if (isRehash) {
                LoginChecks.checkUnlessEnforced(weakLogin);
                assertThat(weakLogin.getEpoch()).isEqualTo(shardEpoch);
            } else {
                assertThatThrownBy(() -> LoginChecks.checkUnlessEnforced(weakLogin))
                        .hasMessageStartingWith("The password has changed");
            }
        }
    }

    @Test
    void wrappedHashKeepsTheSession() {
        account.setPasswordHash("{SHA}" + DigestUtils.sha1Hex("secret"));
        Login weakLogin = Login.readCurrent(
                        _ -> CompletableFuture.completedFuture(
                                MailboxResponse.newBuilder().setAccount(account).build()),
                        new Address(account.getAddress()))
                .join();
        try (LoginVerifier verifier = new LoginVerifier(1, new SimpleMeterRegistry())) {
            weakLogin.upgradeWeakHash(verifier, "secret".getBytes(UTF_8));
            account.setPasswordHash(PasswordHashes.wrapIfWeak(account.getPasswordHash()))
                    .setLoginEpoch(1);

            LoginChecks.checkUnlessEnforced(weakLogin);

            assertThat(weakLogin.getEpoch()).isOne();
        }
    }

    @ParameterizedTest
    @CsvSource({"1,rehashed", "0,old"})
    void sessionsShareALimitUntilThePasswordChanges(long firstEpoch, String laterHash) {
        Supplier<Login> readLogin = () -> Login.readCurrent(
                        _ -> CompletableFuture.completedFuture(
                                MailboxResponse.newBuilder().setAccount(account).build()),
                        new Address(account.getAddress()))
                .join();
        MailboxShares shares = new MailboxShares(1);
        account.setLoginEpoch(firstEpoch);
        shares.addSession(readLogin.get());

        account.setLoginEpoch(1).setPasswordHash(laterHash);
        assertThatThrownBy(() -> shares.addSession(readLogin.get())).hasMessageContaining("[LIMIT]");
        account.setLoginEpoch(2).setPasswordHash("new");
        assertThat(shares.addSession(readLogin.get())).isNotNull();
    }

    @Test
    void slowShardDoesNotLetARevokedSessionRunACommand() {
        Executor delayed = CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS);
        Login slow = Login.readCurrent(
                        _ -> CompletableFuture.supplyAsync(
                                () -> MailboxResponse.newBuilder()
                                        .setAccount(account)
                                        .build(),
                                delayed),
                        new Address(account.getAddress()))
                .join();
        account.setPasswordHash("new");
        assertThatThrownBy(() -> LoginChecks.checkUnlessEnforced(slow))
                .hasMessageStartingWith("The password has changed");
    }
}
