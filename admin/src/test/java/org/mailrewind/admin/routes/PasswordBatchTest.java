package org.mailrewind.admin.routes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.Account;

class PasswordBatchTest {
    @Test
    void batchIsHashedInItsOwnPool() {
        List<Account> hashed =
                MailboxRoutes.hashPasswords(Collections.nCopies(100, Account.getDefaultInstance()), _ -> {
                    assertThat(ForkJoinTask.getPool()).isNotNull().isNotSameAs(ForkJoinPool.commonPool());
                    return "hash";
                });

        assertThat(hashed).hasSize(100).extracting(Account::getPasswordHash).containsOnly("hash");
    }
}
