package org.mailrewind.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * A TLS context that follows its PEM files: a handshake after they change uses the new content. While the files are
 * unreadable or the key does not match the certificate, as in the middle of a renewal, the previous context stays.
 */
public final class ReloadingTlsContext implements Supplier<SslContext> {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadingTlsContext.class);

    /** A change of a file's mode or owner, or the end of an I/O error, leaves its modification time as it is. */
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(1);
    private static final Executor CHECK_THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("certificate-check-", 0).daemon().factory());

    private interface ContextFactory {
        SslContextBuilder createBuilder(Identity identity) throws IOException;
    }

    private record Loaded(SslContext context, Instant expiry) {}

    private final List<Path> files;
    private final ContextFactory factory;
    private List<FileTime> modificationTimes;
    private volatile Loaded loaded;
    private CompletableFuture<Void> check = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> checkOrTimeout = check;
    private boolean hasLoadFailed;
    private long lastLoadNanos;

    private ReloadingTlsContext(List<Path> files, ContextFactory factory) throws IOException {
        this.files = files;
        this.factory = factory;
        modificationTimes = readModificationTimes();
        loaded = loadContext();
    }

    public static ReloadingTlsContext forServer(Path certificateFile, Path keyFile) throws IOException {
        return new ReloadingTlsContext(
                List.of(certificateFile, keyFile),
                identity -> SslContextBuilder.forServer(identity.key(), identity.chain()));
    }

    /** A server context that requires a client certificate issued by an authority in {@code authorityFile}. */
    public static ReloadingTlsContext forMutualServer(Path certificateFile, Path keyFile, Path authorityFile)
            throws IOException {
        return new ReloadingTlsContext(
                List.of(certificateFile, keyFile, authorityFile),
                identity -> SslContextBuilder.forServer(identity.key(), identity.chain())
                        .trustManager(Identity.readCertificates(authorityFile))
                        .clientAuth(ClientAuth.REQUIRE));
    }

    /** A client context that verifies the host passed to {@code newHandler(allocator, host, port)}. */
    public static ReloadingTlsContext forMutualClient(Path certificateFile, Path keyFile, Path authorityFile)
            throws IOException {
        return new ReloadingTlsContext(
                List.of(certificateFile, keyFile, authorityFile),
                identity -> SslContextBuilder.forClient()
                        .keyManager(identity.key(), identity.chain())
                        .trustManager(Identity.readCertificates(authorityFile)));
    }

    /** Callers are event loops. They wait for the files at most once per stall of the disk, and for a second. */
    @Override
    public SslContext get() {
        startCheckIfIdle().join();
        return loaded.context();
    }

    /** Returns a future that completes when the current check has ended or timed out. */
    private synchronized CompletableFuture<?> startCheckIfIdle() {
        if (check.isDone()) {
            check = CompletableFuture.runAsync(this::reloadIfChanged, CHECK_THREADS);
            checkOrTimeout = check.copy().completeOnTimeout(null, CHECK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        }
        return checkOrTimeout;
    }

    private void reloadIfChanged() {
        boolean isRetry = false;
        try {
            List<FileTime> currentTimes = readModificationTimes();
            boolean hasChanged = !currentTimes.equals(modificationTimes);
            isRetry = !hasChanged && hasLoadFailed && System.nanoTime() - lastLoadNanos >= RETRY_INTERVAL.toNanos();
            if (hasChanged || isRetry) {
                modificationTimes = currentTimes;
                lastLoadNanos = System.nanoTime();
                hasLoadFailed = true;
                loaded = loadContext();
                hasLoadFailed = false;
                LOG.info("Reloaded {}, valid until {}", files.getFirst(), loaded.expiry());
            }
        } catch (IOException e) {
            LOG.atLevel(isRetry ? Level.DEBUG : Level.WARN).log("Keeping the previous certificate: {}", e.toString());
        }
    }

    /** The earliest expiry in the chain that the next handshake presents, including its authority in mutual TLS. */
    public Instant getExpiry() {
        get();
        return loaded.expiry();
    }

    private List<FileTime> readModificationTimes() throws IOException {
        List<FileTime> times = new ArrayList<>();
        for (Path file : files) {
            times.add(Files.getLastModifiedTime(file));
        }
        return times;
    }

    private Loaded loadContext() throws IOException {
        Identity identity = Identity.read(files.get(0), files.get(1));
        List<X509Certificate> authorities = files.size() > 2 ? Identity.readCertificates(files.get(2)) : List.of();
        return new Loaded(factory.createBuilder(identity).build(), computeExpiry(identity.chain(), authorities));
    }

    /** {@code authorities} can also hold retired authorities, and the issuer's certificate from before a renewal. */
    private static Instant computeExpiry(List<X509Certificate> chain, List<X509Certificate> authorities) {
        Optional<Instant> issuerExpiry = authorities.stream()
                .filter(authority -> authority
                        .getSubjectX500Principal()
                        .equals(chain.getLast().getIssuerX500Principal()))
                .map(Identity::getExpiry)
                .max(Comparator.naturalOrder());
        return Stream.concat(chain.stream().map(Identity::getExpiry), issuerExpiry.stream())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }
}
