package org.mailrewind.bench.incident;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Serializable;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The parameters that define an incident's mailboxes and mail.
 *
 * @param verbCount the verbs in the window, over all mailboxes
 * @param meanBodyBytes the mean size of an email without its header
 * @param testsBody whether the filters search the body
 */
public record Incident(long seed, long verbCount, int mailboxCount, int meanBodyBytes, boolean testsBody)
        implements Serializable {
    public static final String PASSWORD = "bench-password";

    private static final String SALT = "salt";

    /** The seed is part of the domain, so that incidents with different seeds can share a cluster. */
    public String getDomain() {
        return "s" + seed + ".bench.example";
    }

    public String getAddress(int mailboxIndex) {
        return "user" + mailboxIndex + "@" + getDomain();
    }

    public List<String> listAddresses() {
        return IntStream.range(0, mailboxCount).mapToObj(this::getAddress).toList();
    }

    /** Returns the mailbox's part of {@link #verbCount}. The parts add up exactly. */
    public long getVerbCount(int mailboxIndex) {
        return Math.round(verbCount * Popularity.getShareBelow(mailboxIndex + 1L, mailboxCount))
                - Math.round(verbCount * Popularity.getShareBelow(mailboxIndex, mailboxCount));
    }

    /** Returns a generator that depends only on the seed and the two arguments. */
    public SplittableRandom newRandom(int mailboxIndex, int streamIndex) {
        long key = ((long) mailboxIndex << Integer.SIZE) + streamIndex;
        return new SplittableRandom(new SplittableRandom(seed).nextLong() ^ new SplittableRandom(key).nextLong());
    }

    /** Returns a Dovecot passwd-file. Its hash is cheap because verification logs in to every mailbox. */
    public static String buildPasswdFile(Stream<String> addresses) {
        String suffix = ":{SSHA256}" + Base64.getEncoder().encodeToString(hashPassword()) + "\n";
        return addresses.map(address -> address + suffix).collect(Collectors.joining());
    }

    private static byte[] hashPassword() {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest((PASSWORD + SALT).getBytes(UTF_8));
            return ByteBuffer.allocate(digest.length + SALT.length())
                    .put(digest)
                    .put(SALT.getBytes(UTF_8))
                    .array();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JDK has SHA-256", e);
        }
    }
}
