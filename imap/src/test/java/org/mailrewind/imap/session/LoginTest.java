package org.mailrewind.imap.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.login.Login;
import org.mailrewind.model.Address;

/** A session whose shard may have logged nothing since the first feature level, and so reports no login epoch. */
class LoginTest {
    private final Account.Builder account =
            Account.newBuilder().setAddress("ann@example.com").setPasswordHash("old");

    @Test
    void missingEpochIsTheInitialOne() {
        assertThat(readLogin().getEpoch()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"0,2,new", "1,2,new", "0,0,''", "1,0,''"})
    void changedPasswordOrDeletionEndsTheSession(long firstEpoch, long laterEpoch, String laterHash) {
        account.setLoginEpoch(firstEpoch);
        Login login = readLogin();

        account.setLoginEpoch(laterEpoch).setPasswordHash(laterHash);

        assertThatThrownBy(() -> LoginChecks.checkNotRevoked(login, Duration.ofMinutes(1)))
                .hasMessageStartingWith("The password has changed");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void rehashKeepsTheSession(long firstEpoch) {
        account.setLoginEpoch(firstEpoch);
        Login login = readLogin();

        account.setLoginEpoch(1).setPasswordHash("rehashed");
        LoginChecks.checkNotRevoked(login, Duration.ofMinutes(1));

        assertThat(login.isRevoked()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1,rehashed", "0,old"})
    void sessionsShareALimitUntilThePasswordChanges(long firstEpoch, String laterHash) {
        MailboxShares shares = new MailboxShares(1);
        account.setLoginEpoch(firstEpoch);
        shares.addSession(readLogin());

        account.setLoginEpoch(1).setPasswordHash(laterHash);
        assertThatThrownBy(() -> shares.addSession(readLogin())).hasMessageContaining("[LIMIT]");
        account.setLoginEpoch(2).setPasswordHash("new");
        assertThat(shares.addSession(readLogin())).isNotNull();
    }

    private Login readLogin() {
        return Login.readCurrent(
                        _ -> CompletableFuture.completedFuture(
                                MailboxResponse.newBuilder().setAccount(account).build()),
                        new Address(account.getAddress()))
                .join();
    }
}
