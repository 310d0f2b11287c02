package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Fields;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Router;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.CreateMailboxes;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.FolderList;
import org.mailrewind.client.proto.GetHistory;
import org.mailrewind.client.proto.ListAccounts;
import org.mailrewind.client.proto.ListFolders;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.SetAlias;
import org.mailrewind.client.proto.UpdateAccount;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.security.PasswordHashes;

/** Accounts, aliases and histories. These go to the shards directly, where a repeated request has no effect. */
public record MailboxRoutes(Backend backend) {
    private static final int MAX_BATCH_MAILBOX_COUNT = 10_000;
    /** Keeps a shard's log entry below 256 KiB. */
    private static final int MAX_ENTRY_MAILBOX_COUNT = 250;

    private static final int MIN_PAGE_MAILBOX_COUNT = 1_000;
    private static final int MAX_CONCURRENT_LOOKUP_COUNT = 64;
    private static final Duration OPTIONAL_LOOKUP_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_LISTED_CONFLICT_COUNT = 10;

    public void register(Router router) {
        router.addQuery("/mailboxes", this::listMailboxes);
        router.addAction("POST", "/mailboxes", this::createMailboxes);
        router.addQuery("/mailboxes/{address}", request -> describeMailbox(getAddress(backend, request)));
        router.addAction("PATCH", "/mailboxes/{address}", this::updateMailbox);
        router.addQuery("/mailboxes/{address}/history", this::getHistory);
        router.addQuery(
                "/aliases",
                _ -> Json.createObject("aliases", Json.toArray(listAliases(), MailboxRoutes::describeAlias)));
        router.addAction("PUT", "/aliases/{alias}", this::setAlias, "replace");
        router.addAction("DELETE", "/aliases/{alias}", this::removeAlias);
    }

    /** Parses an address, and returns the spelling under which it has an account, or else the given one. */
    static String resolveAddress(Backend backend, String text) {
        List<Address> spellings = new Address(text.strip()).listSpellings();
        return spellings.stream()
                .filter(spelling -> spellings.size() == 1
                        || findAccount(backend, spelling.value()).isPresent())
                .findFirst()
                .orElse(spellings.getFirst())
                .value();
    }

    /** The router has checked the address's own domain. Responses and errors also name an alias's mailbox. */
    static String getAddress(Backend backend, Request request) {
        String address = resolveAddress(backend, request.getPathParameter("address"));
        request.token()
                .filter(token -> !token.domains().isEmpty())
                .ifPresent(token -> findAccount(backend, address)
                        .map(Account::getAliasOf)
                        .filter(mailbox -> !mailbox.isEmpty())
                        .ifPresent(token::checkAddress));
        return address;
    }

    /** Returns a mailbox, deleted or not, or an alias. */
    static Account getAccount(Backend backend, String address) {
        return requireAccount(address, findAccount(backend, address));
    }

    private static Account requireAccount(String address, Optional<Account> account) {
        return account.orElseThrow(() -> new RefusedException(
                FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX,
                "there is no mailbox " + address + "; `mailbox list` shows the mailboxes"));
    }

    static Optional<Account> findAccount(Backend backend, String address) {
        return startAccountLookup(backend, address).join();
    }

    private static CompletableFuture<Optional<Account>> startAccountLookup(Backend backend, String address) {
        return startAccountLookup(backend, address, Backend.SHARD_TIMEOUT);
    }

    private static CompletableFuture<Optional<Account>> startAccountLookup(
            Backend backend, String address, Duration timeout) {
        return startAddressLookup(backend, address, timeout)
                .thenApply(response -> response.getAccountsList().stream().findFirst());
    }

    static CompletableFuture<ControlResponse> startAddressLookup(Backend backend, String address, Duration timeout) {
        ControlRequest.Builder request = ControlRequest.newBuilder()
                .setListAccounts(ListAccounts.newBuilder().setAddress(address));
        return backend.startCall(backend.findShard(address), request, timeout);
    }

    /** Returns the address of a mailbox, deleted or not, and refuses an alias. */
    static String checkMailbox(Backend backend, String address) {
        checkMailboxes(backend, List.of(address), false);
        return address;
    }

    /** As {@link #checkMailbox}. With {@code allowsUnavailable}, an address passes if its shard does not answer. */
    static void checkMailboxes(Backend backend, List<String> addresses, boolean allowsUnavailable) {
        checkMailboxes(
                addresses,
                address -> startAccountLookup(backend, address, getLookupTimeout(allowsUnavailable)),
                allowsUnavailable);
    }

    /** Starts every lookup at once, because each waits for a quorum and a request can name 1,000 addresses. */
    static void checkMailboxes(
            List<String> addresses,
            Function<String, CompletableFuture<Optional<Account>>> startLookup,
            boolean allowsUnavailable) {
        List<CompletableFuture<Optional<Account>>> lookups =
                addresses.stream().map(startLookup).toList();
        for (int index = 0; index < addresses.size(); index++) {
            String address = addresses.get(index);
            if (awaitLookup(lookups.get(index), allowsUnavailable)) {
                String aliasOf =
                        requireAccount(address, lookups.get(index).join()).getAliasOf();
                if (!aliasOf.isEmpty()) {
                    throw new RefusedException(
                            FailureCode.FAILURE_CODE_INVALID_ARGUMENT,
                            address + " is an alias; name its mailbox, " + aliasOf);
                }
            }
        }
    }

    private static Duration getLookupTimeout(boolean allowsUnavailable) {
        return allowsUnavailable ? OPTIONAL_LOOKUP_TIMEOUT : Backend.SHARD_TIMEOUT;
    }

    /** Returns false if {@code lookup} met an unavailable shard and {@code allowsUnavailable}, and throws any other failure. */
    private static boolean awaitLookup(CompletableFuture<?> lookup, boolean allowsUnavailable) {
        try {
            lookup.join();
            return true;
        } catch (CompletionException e) {
            if (allowsUnavailable && e.getCause() instanceof UnavailableException) {
                return false;
            }
            throw e;
        }
    }

    /** Refuses an alias and a deleted mailbox. */
    static void checkActiveMailbox(Backend backend, String address) {
        if (getAccount(backend, checkMailbox(backend, address)).getDeleted()) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX, "there is no mailbox " + address + "; it is deleted");
        }
    }

    /**
     * Refuses a domain that has no mailbox, deleted or not. The search ends at the first one. With
     * {@code allowsUnavailable}, the domain passes if a shard does not answer.
     */
    static void checkDomain(Backend backend, String domain, boolean allowsUnavailable) {
        ControlRequest request = ControlRequest.newBuilder()
                .setListAccounts(ListAccounts.newBuilder().setDomain(domain))
                .build();
        CompletableFuture<Account> found = new CompletableFuture<>();
        CompletableFuture<?>[] searches = IntStream.range(0, backend.getShardCount())
                .mapToObj(shard ->
                        searchMailbox(backend, shard, request.toBuilder(), getLookupTimeout(allowsUnavailable), found))
                .toArray(CompletableFuture<?>[]::new);
        if (awaitLookup(CompletableFuture.anyOf(found, CompletableFuture.allOf(searches)), allowsUnavailable)
                && !found.isDone()) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX,
                    "there is no mailbox in the domain " + domain + "; `mailbox list` shows the mailboxes");
        }
    }

    private static CompletableFuture<ControlResponse> searchMailbox(
            Backend backend,
            int shard,
            ControlRequest.Builder request,
            Duration timeout,
            CompletableFuture<Account> found) {
        return backend.startCall(shard, request, timeout).thenCompose(page -> {
            page.getAccountsList().stream()
                    .filter(account -> account.getAliasOf().isEmpty())
                    .findFirst()
                    .ifPresent(found::complete);
            return found.isDone() || page.getNextPage().isEmpty()
                    ? CompletableFuture.completedFuture(page)
                    : searchMailbox(backend, shard, request.setPage(page.getNextPage()), timeout, found);
        });
    }

    private JsonNode listMailboxes(Request request) {
        ListAccounts.Builder filter = ListAccounts.newBuilder();
        request.findParameter("domain").map(Arguments::parseDomain).ifPresent(filter::setDomain);
        ObjectNode result = Json.createObject();
        ArrayNode mailboxes = result.putArray("mailboxes");
        PageToken page = PageToken.readFrom(request);
        while (page.shard() < backend.getShardCount() && mailboxes.size() < MIN_PAGE_MAILBOX_COUNT) {
            int shard = page.shard();
            ControlResponse response = backend.callShard(
                    shard, ControlRequest.newBuilder().setListAccounts(filter).setPage(page.shardPage()));
            response.getAccountsList().forEach(account -> mailboxes.add(MailJson.describeAccount(account, shard)));
            page = new PageToken(response.getNextPage().isEmpty() ? shard + 1 : shard, response.getNextPage());
        }
        return result.put("next_page", page.shard() < backend.getShardCount() ? page.format() : null);
    }

    /** Reads all shards in parallel, and sorts the aliases by address. */
    private List<Account> listAliases() {
        List<Account> aliases = new ArrayList<>();
        // A leader on release 0.4.0 refuses aliases_only.
        boolean aliasesOnly = backend.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5);
        backend.scanEveryShard(
                ControlRequest.newBuilder()
                        .setListAccounts(ListAccounts.newBuilder().setAliasesOnly(aliasesOnly)),
                page -> page.getAccountsList().stream()
                        .filter(account -> !account.getAliasOf().isEmpty())
                        .forEach(aliases::add));
        aliases.sort(Comparator.comparing(Account::getAddress));
        return aliases;
    }

    private static ObjectNode describeAlias(Account alias) {
        return Json.createObject().put("alias", alias.getAddress()).put("mailbox", alias.getAliasOf());
    }

    private JsonNode createMailboxes(Request request) throws InterruptedException {
        Map<String, Account> accounts = new LinkedHashMap<>();
        request
                .readFields("mailboxes")
                .getObjects("mailboxes", MAX_BATCH_MAILBOX_COUNT, "address", "password", "quota_bytes")
                .stream()
                .map(this::parseAccount)
                .forEach(
                        account -> accounts.putIfAbsent(new Address(account.getAddress()).getComparisonKey(), account));
        backend.checkPrecondition(request, () -> checkAddressesAvailable(accounts.values()));
        backend.recordAction(
                request,
                "mailbox create",
                (accounts.size() == 1 ? "" : accounts.size() + " mailboxes: ")
                        + accounts.values().stream()
                                .map(Account::getAddress)
                                .limit(3)
                                .collect(Collectors.joining(", "))
                        + (accounts.size() > 3 ? ", ..." : ""));

        UnaryOperator<String> hasher = PasswordHashes.createWrappingHasher();
        Map<Integer, List<Account>> accountsByShard = hashPasswords(accounts.values(), hasher).stream()
                .collect(Collectors.groupingBy(
                        account -> backend.findShard(account.getAddress()), TreeMap::new, Collectors.toList()));
        long batchId = Backend.createRequestId(request, 1).getClient();
        List<CompletableFuture<ControlResponse>> calls = new ArrayList<>();
        accountsByShard.forEach((shard, shardAccounts) -> shardAccounts.stream()
                .gather(Gatherers.windowFixed(MAX_ENTRY_MAILBOX_COUNT))
                .map(entry -> CreateMailboxes.newBuilder().setBatchId(batchId).addAllAccounts(entry))
                .forEach(entry -> calls.add(backend.startCall(
                        shard,
                        ControlRequest.newBuilder()
                                .setRequestId(Backend.createRequestId(request, calls.size() + 1))
                                .setCreateMailboxes(entry),
                        Backend.SHARD_TIMEOUT))));
        long createdCount = awaitCreations(request, calls);
        return Json.createObject().put("created", createdCount).put("existing", accounts.size() - createdCount);
    }

    /** A batch can take minutes, so it must not occupy the common pool, which runs the node's timers and retries. */
    static List<Account> hashPasswords(Collection<Account> accounts, UnaryOperator<String> hasher) {
        try (ForkJoinPool pool =
                new ForkJoinPool(Math.max(1, Runtime.getRuntime().availableProcessors() / 2))) {
            return CompletableFuture.supplyAsync(
                            () -> accounts.parallelStream()
                                    .map(account -> account.toBuilder()
                                            .setPasswordHash(hasher.apply(account.getPasswordHash()))
                                            .build())
                                    .toList(),
                            pool)
                    .join();
        }
    }

    /** A shard can refuse only its own part of a batch, so every address is checked before any is created. */
    private void checkAddressesAvailable(Collection<Account> accounts) {
        List<String> conflicts = new ArrayList<>();
        Set<String> reusedAddresses = new HashSet<>();
        for (List<Account> window : accounts.stream()
                .gather(Gatherers.windowFixed(MAX_CONCURRENT_LOOKUP_COUNT))
                .toList()) {
            List<CompletableFuture<ControlResponse>> lookups = window.stream()
                    .map(account -> startAddressLookup(backend, account.getAddress(), Backend.SHARD_TIMEOUT))
                    .toList();
            for (int index = 0; index < window.size(); index++) {
                ControlResponse response = lookups.get(index).join();
                if (response.getHadMailbox()) {
                    reusedAddresses.add(new Address(window.get(index).getAddress()).getComparisonKey());
                }
                response.getAccountsList().stream()
                        .filter(account ->
                                account.getDeleted() || !account.getAliasOf().isEmpty())
                        .map(account -> account.getAliasOf().isEmpty()
                                ? "the mailbox " + account.getAddress()
                                        + " is deleted, and its address stays reserved while the deletion can be undone"
                                : account.getAddress() + " is an alias of " + account.getAliasOf()
                                        + "; remove the alias first")
                        .forEach(conflicts::add);
            }
        }
        if (!reusedAddresses.isEmpty()) {
            // An alias names only an address, so its mail would reach the new owner.
            listAliases().stream()
                    .filter(alias -> reusedAddresses.contains(new Address(alias.getAliasOf()).getComparisonKey()))
                    .forEach(alias -> conflicts.add("the earlier mailbox " + alias.getAliasOf()
                            + " still has the alias " + alias.getAddress() + "; remove the alias first"));
        }
        if (!conflicts.isEmpty()) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_ALREADY_EXISTS,
                    "no mailbox was created: "
                            + conflicts.stream()
                                    .limit(MAX_LISTED_CONFLICT_COUNT)
                                    .collect(Collectors.joining("; ")));
        }
    }

    /** Returns the number of created mailboxes. After a refusal, the audit log lists only those of the other calls. */
    private long awaitCreations(Request request, List<CompletableFuture<ControlResponse>> calls)
            throws InterruptedException {
        long createdCount = calls.stream()
                .mapToLong(call -> call.thenApply(ControlResponse::getCount)
                        .exceptionally(_ -> 0L)
                        .join())
                .sum();
        try {
            calls.forEach(CompletableFuture::join);
        } catch (CompletionException e) {
            if (backend.withdrawIfRefused(request, e) && createdCount > 0) {
                backend.submit(
                        request,
                        Backend.createAuditCommand(
                                        "mailbox create", createdCount + " mailboxes of a partly refused batch")
                                .setIdempotencyKey(request.idempotencyKey() + " part"));
            }
            throw e;
        }
        return createdCount;
    }

    /** The result's password is still as the operator gave it. */
    private Account parseAccount(Fields fields) {
        String address = resolveAddress(backend, fields.getText("address"));
        String password = fields.getText("password");
        try {
            PasswordHashes.validateField(password);
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid(address + ": " + e.getMessage());
        }
        return Account.newBuilder()
                .setAddress(address)
                .setPasswordHash(password)
                .setQuotaBytes(fields.findCount("quota_bytes").orElse(0L))
                .build();
    }

    private JsonNode describeMailbox(String address) {
        Account account = getAccount(backend, address);
        FolderList folders = account.getDeleted() || !account.getAliasOf().isEmpty()
                ? FolderList.getDefaultInstance()
                : backend.callMailbox(
                                address, MailboxRequest.newBuilder().setListFolders(ListFolders.getDefaultInstance()))
                        .getFolderList();
        ObjectNode json = MailJson.describeAccount(account, backend.findShard(address));
        json.set("folders", Json.toArray(folders.getFoldersList(), MailJson::describeFolder));
        return json.set("subscriptions", Json.toArray(folders.getSubscriptionsList()));
    }

    private JsonNode updateMailbox(Request request) throws InterruptedException {
        Fields fields = request.readFields("password", "quota_bytes");
        String address = getAddress(backend, request);
        UpdateAccount.Builder update = UpdateAccount.newBuilder().setAddress(address);
        fields.findText("password")
                .map(PasswordHashes::toStoredHash)
                .map(PasswordHashes::wrapIfWeak)
                .ifPresent(update::setPasswordHash);
        fields.findCount("quota_bytes").ifPresent(update::setQuotaBytes);
        backend.checkPrecondition(request, () -> checkMailbox(backend, address));
        Command.Builder audit = Backend.createAuditCommand(
                "mailbox update",
                address
                        + (update.hasPasswordHash() ? ", new password" : "")
                        + (update.hasQuotaBytes() ? ", quota " + update.getQuotaBytes() + " bytes" : ""));
        audit.getRecordActionBuilder().setSubtype(update.hasPasswordHash() ? "password" : "");
        backend.submit(request, audit);
        writeAccount(request, address, ControlRequest.newBuilder().setUpdateAccount(update));
        return describeMailbox(address);
    }

    private JsonNode getHistory(Request request) {
        String address = getAddress(backend, request);
        GetHistory.Builder query = GetHistory.newBuilder().setAddress(address);
        request.findParameter("since")
                .ifPresent(text -> query.setSinceMs(Arguments.parseTimeMs("since", text, backend.getTimeMs())));
        ControlResponse response = backend.callShard(
                backend.findShard(address),
                ControlRequest.newBuilder()
                        .setGetHistory(query)
                        .setPage(PageToken.readFrom(request).shardPage()));
        // With next_page first, a client can request that page before it parses this one.
        return Json.createObject()
                .put(
                        "next_page",
                        response.getNextPage().isEmpty() ? null : new PageToken(0, response.getNextPage()).format())
                .set("verbs", Json.toArray(response.getHistoryList(), MailJson::describeVerb));
    }

    private JsonNode setAlias(Request request) throws InterruptedException {
        String mailbox = resolveAddress(backend, request.readFields("mailbox").getText("mailbox"));
        String alias = resolveAddress(backend, request.getPathParameter("alias"));
        if (alias.contains("*")) {
            throw ApiException.invalid("the alias " + alias
                    + " would match no other address, because * is not a wildcard; add an alias for each address");
        }
        String replace = request.findParameter("replace").orElse("true");
        if (!replace.matches("true|false")) {
            throw ApiException.invalid("replace must be true or false, not '" + replace + "'");
        }
        boolean keepsExisting = replace.equals("false");
        String previousMailbox = findAccount(backend, alias)
                .map(Account::getAliasOf)
                .filter(target -> !target.equals(mailbox))
                .orElse("");
        backend.checkPrecondition(request, () -> {
            checkActiveMailbox(backend, mailbox);
            if (keepsExisting && !previousMailbox.isEmpty()) {
                throw new RefusedException(
                        FailureCode.FAILURE_CODE_ALREADY_EXISTS,
                        "mail for " + alias + " already goes to " + previousMailbox
                                + "; `alias add --replace` sends it to " + mailbox + " instead");
            }
        });
        // The shard repeats the check, which decides between concurrent requests.
        return storeAlias(request, mailbox, keepsExisting)
                .put("mailbox", mailbox)
                .put("previous_mailbox", Json.toNullIfEmpty(previousMailbox));
    }

    private JsonNode removeAlias(Request request) throws InterruptedException {
        request.readFields();
        String alias = resolveAddress(backend, request.getPathParameter("alias"));
        backend.checkPrecondition(request, () -> {
            if (findAccount(backend, alias).map(Account::getAliasOf).orElse("").isEmpty()) {
                throw new RefusedException(
                        FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX,
                        "there is no alias " + alias + "; `alias list` shows the aliases");
            }
        });
        return storeAlias(request, "", false);
    }

    private ObjectNode storeAlias(Request request, String mailbox, boolean keepsExisting) throws InterruptedException {
        String alias = resolveAddress(backend, request.getPathParameter("alias"));
        backend.recordAction(
                request, mailbox.isEmpty() ? "alias remove" : "alias set", (alias + " " + mailbox).strip());
        writeAccount(
                request,
                alias,
                ControlRequest.newBuilder()
                        .setSetAlias(SetAlias.newBuilder()
                                .setAlias(alias)
                                .setMailbox(mailbox)
                                .setKeepsExisting(keepsExisting)));
        return Json.createObject().put("alias", alias);
    }

    /** Sends the only shard write of a request that is already in the audit log. */
    private void writeAccount(Request request, String address, ControlRequest.Builder write)
            throws InterruptedException {
        try {
            backend.callShard(backend.findShard(address), write.setRequestId(Backend.createRequestId(request, 1)));
        } catch (CompletionException e) {
            backend.withdrawIfRefused(request, e);
            throw e;
        }
    }
}
