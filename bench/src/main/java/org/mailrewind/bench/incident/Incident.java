package org.mailrewind.bench.incident;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Serializable;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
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
public record Incident(
        long seed, long verbCount, int mailboxCount, int meanBodyBytes, boolean testsBody, Variant variant)
        implements Serializable {
    public static final String PASSWORD = "bench-password";

    private static final String SALT = "salt";

    /** The random stream of a mailbox's own constants. */
    private static final int MAILBOX_STREAM = Integer.MIN_VALUE;

    /** Creates the standard incident. */
    public Incident(long seed, long verbCount, int mailboxCount, int meanBodyBytes, boolean testsBody) {
        this(seed, verbCount, mailboxCount, meanBodyBytes, testsBody, Variant.STANDARD);
    }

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

    /** Returns the number of mailboxes that are not dormant. They have the lowest indexes. */
    public int countActiveMailboxes() {
        return (int) Math.ceilDiv(mailboxCount * (100L - variant.dormantPercent()), 100);
    }

    /** Returns the mailbox's part of {@link #verbCount}. The parts add up exactly. */
    public long getVerbCount(int mailboxIndex) {
        int activeCount = countActiveMailboxes();
        if (mailboxIndex >= activeCount) {
            return 0;
        }
        return Math.round(verbCount * Popularity.getShareBelow(mailboxIndex + 1L, activeCount))
                - Math.round(verbCount * Popularity.getShareBelow(mailboxIndex, activeCount));
    }

    /** Returns the probability that the repair changes the verdict of an email to this mailbox. */
    public double getChangeProbability(int mailboxIndex) {
        SplittableRandom random = newRandom(mailboxIndex, MAILBOX_STREAM);
        if (random.nextInt(100) >= variant.affectedPercent()) {
            return 0;
        }
        double ratio = (double) variant.maxChangedPercent() / variant.minChangedPercent();
        return variant.minChangedPercent() * Math.pow(ratio, random.nextDouble()) / 100;
    }

    /** Draws the kind of an email that this mailbox gets after the faulty filter's activation. */
    public MailKind sampleKind(int mailboxIndex, RandomGenerator random) {
        return variant.hasStandardVerdicts()
                ? MailKind.sample(random)
                : MailKind.sample(random, random.nextDouble() < getChangeProbability(mailboxIndex));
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
