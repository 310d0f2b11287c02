package org.mailrewind.admin.routes;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.Account;

class MailboxRoutesTest {
    private static final Optional<Account> MAILBOX = Optional.of(Account.getDefaultInstance());
    private static final List<String> ADDRESSES = List.of("first@example.com", "last@example.com");

    @Test
    void lookupsDoNotWaitForEachOther() {
        CompletableFuture<Optional<Account>> response = new CompletableFuture<>();
        response.orTimeout(10, TimeUnit.SECONDS);
        Function<String, CompletableFuture<Optional<Account>>> startLookup = address -> {
            if (address.equals(ADDRESSES.getLast())) {
                response.complete(MAILBOX);
            }
            return response;
        };

        assertThatCode(() -> MailboxRoutes.checkMailboxes(ADDRESSES, startLookup, false))
                .doesNotThrowAnyException();
    }

    @Test
    void addressOnUnavailableShardPassesOnlyIfAllowed() {
        assertThatCode(() -> MailboxRoutes.checkMailboxes(ADDRESSES, failFirstLookup(MAILBOX), true))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> MailboxRoutes.checkMailboxes(ADDRESSES, failFirstLookup(MAILBOX), false))
                .hasCauseInstanceOf(UnavailableException.class);
    }

    @Test
    void unknownAddressIsRefusedBesideUnavailableShard() {
        assertThatThrownBy(() -> MailboxRoutes.checkMailboxes(ADDRESSES, failFirstLookup(Optional.empty()), true))
                .hasMessageContaining("there is no mailbox last@example.com");
    }

    private static Function<String, CompletableFuture<Optional<Account>>> failFirstLookup(
            Optional<Account> otherResult) {
        return address -> address.equals(ADDRESSES.getFirst())
                ? CompletableFuture.failedFuture(new UnavailableException("no leader", false))
                : CompletableFuture.completedFuture(otherResult);
    }
}
