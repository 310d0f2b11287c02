package org.mailrewind.imap;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.assertj.core.util.Files;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.OpenFolder;
import org.mailrewind.client.proto.SetAlias;
import org.mailrewind.client.proto.UpdateAccount;
import org.mailrewind.login.Login;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.security.Listener;
import org.mailrewind.security.ListenerOptions;
import org.mailrewind.security.LoginVerifier;
import org.mailrewind.security.PasswordHashes;
import org.mailrewind.shard.EmbeddedShard;
import org.mailrewind.shard.replica.ShardOptions;

/** An IMAP listener in front of a real shard. It records the sessions' requests, and can fail them. */
final class TestServer implements AutoCloseable {
    static final String PASSWORD = "secret";

    private static final String PASSWORD_HASH = PasswordHashes.hashPassword(PASSWORD);
    private static final AtomicInteger NAME_COUNTER = new AtomicInteger();

    private record Fault(Predicate<MailboxRequest> matcher, RuntimeException failure) {}

    private final class InterceptingClient implements MailboxClient {
        @Override
        public CompletableFuture<MailboxResponse> call(MailboxRequest request) {
            return isUnanswered.test(request) ? new CompletableFuture<>() : intercept(request);
        }

        @Override
        public boolean isUndoActive() {
            return isUndoActive;
        }
    }

    private final Path directory = Files.newTemporaryFolder().toPath();
    private final MeterRegistry registry = new SimpleMeterRegistry();
    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
    private final LoginVerifier loginVerifier = new LoginVerifier(1, registry);
    private final List<MailboxRequest> requests = new ArrayList<>();
    private final ManualCutovers cutovers = new ManualCutovers();
    private final EmbeddedShard shards;
    private final Listener listener;
    volatile boolean isUndoActive;
    volatile Predicate<MailboxRequest> isUnanswered = _ -> false;
    private volatile Fault fault = new Fault(_ -> false, new IllegalStateException());

    TestServer() {
        try {
            shards = new EmbeddedShard(ShardOptions.defaults(directory.resolve("shards")), cutovers);
            listener = bind(ListenerOptions.onLoopback("imap", 0), getOptions());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    ImapOptions getOptions() {
        return ImapOptions.defaults(directory);
    }

    Listener bind(ListenerOptions listenerOptions, ImapOptions options) throws IOException {
        return bind(listenerOptions, options, Duration.ofHours(1));
    }

    Listener bind(ListenerOptions listenerOptions, ImapOptions options, Duration sectionExpiryInterval)
            throws IOException {
        return Listener.bind(
                eventLoops,
                listenerOptions,
                new ImapServer(new InterceptingClient(), loginVerifier, options, registry, sectionExpiryInterval),
                registry);
    }

    /** Binds a further front-end, which shares only the shards with the others. */
    Listener bindFrontend(LoginVerifier verifier) throws IOException {
        return Listener.bind(
                eventLoops,
                ListenerOptions.onLoopback("imap", 0),
                new ImapServer(new InterceptingClient(), verifier, getOptions(), registry, Duration.ofHours(1)),
                registry);
    }

    /** Charges a cluster-wide login bucket as another front-end would, and returns its refill time. */
    Duration chargeLoginBucket(String name, Duration cost) {
        return Login.chargeBucket(shards, name, cost).join();
    }

    TestClient connect() throws IOException {
        return new TestClient(listener.getLocalAddress());
    }

    TestClient logIn(String address) throws IOException {
        TestClient client = connect();
        client.run("LOGIN " + address + " " + PASSWORD);
        return client;
    }

    String createMailbox() {
        String address = "user" + NAME_COUNTER.incrementAndGet() + "@example.com";
        shards.createMailbox(address, PASSWORD_HASH, 0);
        return address;
    }

    void createAlias(String alias, String address) {
        control(ControlRequest.newBuilder()
                .setSetAlias(SetAlias.newBuilder().setAlias(alias).setMailbox(address)));
    }

    /** Sends {@code request} like a front-end, so that faults and concurrent writes apply to it. */
    MailboxResponse call(MailboxRequest request) {
        return intercept(request).join();
    }

    void setPassword(String address, String password) {
        setPasswordHash(address, PasswordHashes.hashPassword(password));
    }

    String readPasswordHash(String address) {
        MailboxRequest.Builder request = MailboxRequest.newBuilder().setAddress(address);
        request.getGetAccountBuilder();
        return shards.call(request.build()).join().getAccount().getPasswordHash();
    }

    void setPasswordHash(String address, String hash) {
        control(ControlRequest.newBuilder()
                .setUpdateAccount(UpdateAccount.newBuilder().setAddress(address).setPasswordHash(hash)));
    }

    void deliver(String address, String subject) {
        MailboxRequest.Builder request = MailboxRequest.newBuilder().setAddress(address);
        request.getDeliverBuilder().getEnvelopeBuilder().setRecipient(address);
        request.getDeliverBuilder()
                .getContentBuilder()
                .setData(ByteString.copyFromUtf8("Subject: " + subject + "\r\n\r\nBody\r\n"));
        shards.call(request.build()).join();
    }

    void cutOver(String address, String source, UidSet uids, String destination) {
        cutOver(address, source, uids, message -> message.withFolder(destination));
    }

    void cutOver(String address, String source, UidSet uids, UnaryOperator<Message> repair) {
        cutovers.changeMessages(MailboxId.of(new Address(address)), source, uids, repair);
    }

    /** Refuses the mailbox's writes, as a staged cutover does that they outpace. */
    void refuseWrites(String address) {
        cutovers.refuseWrites(MailboxId.of(new Address(address)));
    }

    void deleteMailbox(String address) {
        control(ControlRequest.newBuilder()
                .setDeleteMailbox(DeleteMailboxRequest.newBuilder()
                        .setAddress(address)
                        .setOperationId(NAME_COUNTER.incrementAndGet())));
    }

    void setQuota(String address, long quotaBytes) {
        control(ControlRequest.newBuilder()
                .setUpdateAccount(UpdateAccount.newBuilder().setAddress(address).setQuotaBytes(quotaBytes)));
    }

    /** Returns the shown levels of the messages in INBOX, separated by spaces, without raising them. */
    String describeShownLevels(String address) {
        MailboxRequest.Builder request = MailboxRequest.newBuilder().setAddress(address);
        long folderId = shards.call(
                        request.setOpenFolder(OpenFolder.newBuilder().setName("INBOX"))
                                .build())
                .join()
                .getOpenedFolder()
                .getStatus()
                .getId();
        request.setFetchMessages(
                FetchMessages.newBuilder().setFolderId(folderId).setUids(UidSet.ALL.toProto()));
        return shards.call(request.build()).join().getMessages().getMessagesList().stream()
                .map(message -> message.getShown().name().replace("SHOWN_LEVEL_", ""))
                .collect(Collectors.joining(" "));
    }

    /** Returns the requests since the previous call. */
    synchronized List<MailboxRequest> takeRequests() {
        List<MailboxRequest> taken = List.copyOf(requests);
        requests.clear();
        return taken;
    }

    /** Makes the matching requests fail without reaching the shard. */
    void failRequests(Predicate<MailboxRequest> matcher, RuntimeException failure) {
        fault = new Fault(matcher, failure);
    }

    /** Applies {@code concurrentWrite} just before each matching request. It replaces any fault. */
    void runBefore(Predicate<MailboxRequest> matcher, MailboxRequest concurrentWrite) {
        runBefore(matcher, () -> shards.call(concurrentWrite).join());
    }

    void runBefore(Predicate<MailboxRequest> matcher, Runnable action) {
        failRequests(
                request -> {
                    if (matcher.test(request)) {
                        action.run();
                    }
                    return false;
                },
                new IllegalStateException());
    }

    @Override
    public void close() throws Exception {
        listener.close();
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        loginVerifier.close();
        shards.close();
        Files.delete(directory.toFile());
    }

    private CompletableFuture<MailboxResponse> intercept(MailboxRequest request) {
        synchronized (this) {
            requests.add(request);
        }
        Fault current = fault;
        return current.matcher().test(request)
                ? CompletableFuture.failedFuture(current.failure())
                : shards.call(request);
    }

    private void control(ControlRequest.Builder request) {
        shards.call(request.build(), Duration.ofMinutes(1)).join();
    }
}
