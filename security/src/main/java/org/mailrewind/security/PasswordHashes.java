package org.mailrewind.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.Crypt;
import org.apache.commons.codec.digest.DigestUtils;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.generators.OpenBSDBCrypt;
import org.bouncycastle.crypto.generators.PKCS5S2ParametersGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;
import org.bouncycastle.crypto.params.KeyParameter;
import org.jspecify.annotations.Nullable;

/** Creates and verifies password hashes in Dovecot's {@code {SCHEME}hash} format. Hashing blocks for milliseconds. */
public final class PasswordHashes {
    // journal/design/passwords.md gives the measurements behind the cost of a new hash.
    private static final int NEW_MEMORY_KIB = 19 * 1024;
    private static final int NEW_ITERATIONS = 2;
    private static final int SALT_BYTES = 16;
    private static final int DIGEST_BYTES = 32;

    // An imported hash chooses its own cost. These bounds keep one login from exhausting a front-end.
    private static final int MAX_ARGON2_MEMORY_KIB = 256 * 1024;
    private static final int MAX_ARGON2_ITERATIONS = 64;
    private static final int MAX_ARGON2_LANES = 64;
    private static final int MAX_BCRYPT_COST = 16;
    private static final int MAX_ROUNDS = 5_000_000;
    private static final int MAX_SALTED_DIGEST_BYTES = 192;

    private static final Pattern SCHEME = Pattern.compile("(?is)\\{([A-Z0-9._-]{1,32}?)(?:\\.(B64|BASE64|HEX))?}(.*)");
    private static final Pattern ARGON2 = Pattern.compile(
            "\\$argon2(id|i)\\$v=19\\$m=(\\d{1,9}),t=(\\d{1,9}),p=(\\d{1,9})\\$([A-Za-z0-9+/]{11,128})\\$([A-Za-z0-9+/]{22,128})");
    private static final Pattern BCRYPT = Pattern.compile("\\$2[aby]\\$(\\d\\d)\\$[./A-Za-z0-9]{53}");
    private static final Pattern SHA_CRYPT = Pattern.compile(
            "\\$(?:5(?=.*\\$.{43}$)|6(?=.*\\$.{86}$))\\$(?:rounds=(\\d{1,9})\\$)?[./A-Za-z0-9]{1,16}\\$[./A-Za-z0-9]+");
    private static final Pattern PBKDF2 = Pattern.compile("\\$1\\$([^$]{1,128})\\$(\\d{1,9})\\$(\\p{XDigit}{40})");
    private static final Pattern MD5_CRYPT = Pattern.compile("\\$1\\$([./A-Za-z0-9]{1,8})\\$[./A-Za-z0-9]{22}");

    /** Mailrewind's own scheme: a {@link WeakHash}'s algorithm and hexadecimal salt, and an Argon2id hash of its digest. */
    private static final String WRAPPED_SCHEME = "WRAPPED";

    private static final Pattern WRAPPED =
            Pattern.compile("(MD5|MD5-CRYPT|SHA-(?:1|256|512))\\$((?:\\p{XDigit}{2}){0,192})(\\$.*)");
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Concurrent Argon2 computations share a quarter of the heap, however many threads run them. */
    private static final int ARGON2_BUDGET_KIB = Math.clamp(Runtime.getRuntime().maxMemory() / 4 / 1024, 1, 1 << 30);

    private static final Semaphore AVAILABLE_ARGON2_KIB = new Semaphore(ARGON2_BUDGET_KIB, true);

    /**
     * A password field, {@code {SCHEME[.ENCODING]}value}.
     *
     * @param encoding null if the value has the scheme's default encoding
     */
    private record Field(String scheme, @Nullable String encoding, String value) {
        static Field parse(String text) {
            Matcher matcher = SCHEME.matcher(text);
            if (matcher.matches()) {
                return new Field(matcher.group(1).toUpperCase(Locale.ROOT), matcher.group(2), matcher.group(3));
            }
            return new Field(text.startsWith("$") ? "CRYPT" : "", null, text);
        }

        /** Returns the value of a scheme that is text unless an encoding is named. */
        String decodeText() {
            try {
                return encoding == null
                        ? value
                        : UTF_8.newDecoder()
                                .decode(ByteBuffer.wrap(decodeBytes(false)))
                                .toString();
            } catch (CharacterCodingException e) {
                throw new IllegalArgumentException("the decoded " + scheme + " password is not UTF-8 text", e);
            }
        }

        byte[] decodeBytes(boolean hexByDefault) {
            boolean hex = encoding == null ? hexByDefault : encoding.equalsIgnoreCase("HEX");
            try {
                return hex
                        ? HexFormat.of().parseHex(value)
                        : Base64.getDecoder().decode(value);
            } catch (IllegalArgumentException _) {
                // The decoder's message quotes a character of the value.
                throw createSyntaxError();
            }
        }

        Matcher match(Pattern pattern) {
            Matcher matcher = pattern.matcher(decodeText());
            if (!matcher.matches()) {
                throw createSyntaxError();
            }
            return matcher;
        }

        IllegalArgumentException createSyntaxError() {
            return new IllegalArgumentException(
                    "the password is not a valid " + scheme + (encoding == null ? "" : "." + encoding) + " hash");
        }
    }

    /** A hash that is fast to compute. {@code algorithm} is MD5-CRYPT, or the name of a {@link MessageDigest}. */
    private record WeakHash(String algorithm, String hexSalt, String hexDigest) implements Predicate<byte[]> {
        @Override
        public boolean test(byte[] password) {
            return MessageDigest.isEqual(
                    HexFormat.of().parseHex(hexDigest), computeDigest(algorithm, hexSalt, password));
        }

        static byte[] computeDigest(String algorithm, String hexSalt, byte[] password) {
            byte[] salt = HexFormat.of().parseHex(hexSalt);
            if (algorithm.equals("MD5-CRYPT")) {
                return Crypt.crypt(password, "$1$" + new String(salt, UTF_8)).getBytes(UTF_8);
            }
            MessageDigest digest = DigestUtils.getDigest(algorithm);
            digest.update(password);
            return digest.digest(salt);
        }
    }

    private PasswordHashes() {}

    /** Returns an ARGON2ID hash of {@code password} with a random salt. */
    public static String hashPassword(String password) {
        return hashPassword(password.getBytes(UTF_8));
    }

    static String hashPassword(byte[] password) {
        return "{ARGON2ID}" + hashBytes(password);
    }

    private static String hashBytes(byte[] secret) {
        byte[] salt = new byte[SALT_BYTES];
        RANDOM.nextBytes(salt);
        Argon2Parameters parameters = new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
                .withMemoryAsKB(NEW_MEMORY_KIB)
                .withIterations(NEW_ITERATIONS)
                .withSalt(salt)
                .build();
        Base64.Encoder base64 = Base64.getEncoder().withoutPadding();
        return "$argon2id$v=19$m=" + NEW_MEMORY_KIB + ",t=" + NEW_ITERATIONS + ",p=1$"
                + base64.encodeToString(salt) + "$"
                + base64.encodeToString(computeArgon2(parameters, secret, DIGEST_BYTES));
    }

    /** Whether {@code field} is {@code {PLAIN}password} or one of Dovecot's synonyms for it. */
    public static boolean isPlaintext(String field) {
        return switch (Field.parse(field).scheme()) {
            case "PLAIN", "CLEAR", "CLEARTEXT" -> true;
            default -> false;
        };
    }

    /** Returns whether the valid {@code storedHash} is a plain digest or MD5-crypt, which are fast to crack, or wraps one. */
    public static boolean isWeak(String storedHash) {
        Field field = Field.parse(storedHash);
        return switch (field.scheme()) {
            case "ARGON2ID", "ARGON2I", "ARGON2", "BLF-CRYPT", "SHA512-CRYPT", "SHA256-CRYPT", "PBKDF2" -> false;
            case "CRYPT" -> field.decodeText().startsWith("$1");
            default -> true;
        };
    }

    /** Returns whether {@link #wrapIfWeak} changes the valid password field {@code field}. */
    public static boolean isWrappable(String field) {
        return !isPlaintext(field) && parseHash(field) instanceof WeakHash;
    }

    /** Returns whether {@code field} has the scheme of {@link #wrapIfWeak}, which needs feature level 3. */
    public static boolean isWrapped(String field) {
        return Field.parse(field).scheme().equals(WRAPPED_SCHEME);
    }

    /** Returns a hash of the same password as the valid {@code storedHash}, with a weak digest hashed again by Argon2id. */
    public static String wrapIfWeak(String storedHash) {
        return parseHash(storedHash) instanceof WeakHash weak
                ? "{" + WRAPPED_SCHEME + "}" + weak.algorithm() + "$" + weak.hexSalt()
                        + hashBytes(HexFormat.of().parseHex(weak.hexDigest()))
                : storedHash;
    }

    /** Returns the value to store for a password field: a new hash for plaintext, otherwise the validated field. */
    public static String toStoredHash(String field) {
        validateField(field);
        return isPlaintext(field) ? hashPassword(Field.parse(field).decodeText()) : field;
    }

    /** Returns a thread-safe {@link #toStoredHash} that also applies {@link #wrapIfWeak}, once per distinct field. */
    public static UnaryOperator<String> createWrappingHasher() {
        Map<String, String> wrappedHashes = new ConcurrentHashMap<>();
        return field -> isWrappable(field)
                ? wrappedHashes.computeIfAbsent(field, PasswordHashes::wrapIfWeak)
                : toStoredHash(field);
    }

    /**
     * Checks the syntax and cost of a password field without hashing.
     *
     * @throws IllegalArgumentException with a message that contains no part of the password
     */
    public static void validateField(String field) {
        if (!isPlaintext(field)) {
            parseHash(field);
        } else if (Field.parse(field).decodeText().isEmpty()) {
            throw new IllegalArgumentException("the password is empty");
        }
    }

    /** Compares in constant time. Throws {@link IllegalArgumentException} if {@code storedHash} is unsupported. */
    public static boolean verifyPassword(String password, String storedHash) {
        return verifyPassword(password.getBytes(UTF_8), storedHash);
    }

    static boolean verifyPassword(byte[] password, String storedHash) {
        // Crypt.crypt overwrites its argument with zeros.
        return parseHash(storedHash).test(password.clone());
    }

    private static Predicate<byte[]> parseHash(String text) {
        Field field = Field.parse(text);
        return switch (field.scheme()) {
            case "" ->
                throw new IllegalArgumentException(
                        "the password has no {SCHEME} prefix; write {PLAIN} before plaintext");
            case "ARGON2ID", "ARGON2I", "ARGON2" -> parseArgon2(field.match(ARGON2));
            case "BLF-CRYPT" -> parseBcrypt(field.match(BCRYPT));
            case "SHA512-CRYPT", "SHA256-CRYPT" -> parseShaCrypt(field.match(SHA_CRYPT));
            case "MD5-CRYPT" -> parseMd5Crypt(field);
            case "CRYPT" -> parseCrypt(field);
            case WRAPPED_SCHEME -> parseWrapped(field);
            case "PBKDF2" -> parsePbkdf2(field.match(PBKDF2));
            case "SMD5" -> parseDigest("MD5", field, true);
            case "SSHA" -> parseDigest("SHA-1", field, true);
            case "SSHA256" -> parseDigest("SHA-256", field, true);
            case "SSHA512" -> parseDigest("SHA-512", field, true);
            case "PLAIN-MD5", "LDAP-MD5" -> parseDigest("MD5", field, false);
            case "SHA", "SHA1" -> parseDigest("SHA-1", field, false);
            case "SHA256" -> parseDigest("SHA-256", field, false);
            case "SHA512" -> parseDigest("SHA-512", field, false);
            case "MD5" ->
                field.value().startsWith("$")
                                || (field.encoding() != null
                                        && field.decodeBytes(false).length
                                                > DigestUtils.getMd5Digest().getDigestLength())
                        ? parseMd5Crypt(field)
                        : parseDigest("MD5", field, false);
            default ->
                throw new IllegalArgumentException("the password scheme " + field.scheme()
                        + " is not supported; use one such as ARGON2ID, BLF-CRYPT, SHA512-CRYPT or PLAIN");
        };
    }

    private static Predicate<byte[]> parseCrypt(Field field) {
        String hash = field.decodeText();
        if (hash.startsWith("$1")) {
            return parseMd5Crypt(field);
        }
        return hash.startsWith("$2") ? parseBcrypt(field.match(BCRYPT)) : parseShaCrypt(field.match(SHA_CRYPT));
    }

    private static WeakHash parseMd5Crypt(Field field) {
        Matcher hash = field.match(MD5_CRYPT);
        HexFormat hex = HexFormat.of();
        return new WeakHash(
                "MD5-CRYPT",
                hex.formatHex(hash.group(1).getBytes(UTF_8)),
                hex.formatHex(hash.group().getBytes(UTF_8)));
    }

    private static Predicate<byte[]> parseWrapped(Field field) {
        Matcher hash = field.match(WRAPPED);
        if (hash.group(1).equals("MD5-CRYPT")
                && !new String(HexFormat.of().parseHex(hash.group(2)), UTF_8).matches("[./A-Za-z0-9]{1,8}")) {
            throw field.createSyntaxError();
        }
        Predicate<byte[]> outerHash = parseArgon2(new Field(WRAPPED_SCHEME, null, hash.group(3)).match(ARGON2));
        return password -> outerHash.test(WeakHash.computeDigest(hash.group(1), hash.group(2), password));
    }

    private static Predicate<byte[]> parseArgon2(Matcher hash) {
        Argon2Parameters parameters = new Argon2Parameters.Builder(
                        hash.group(1).equals("id") ? Argon2Parameters.ARGON2_id : Argon2Parameters.ARGON2_i)
                .withMemoryAsKB(parseCost("Argon2 memory in KiB", hash.group(2), 8, MAX_ARGON2_MEMORY_KIB))
                .withIterations(parseCost("Argon2 iteration count", hash.group(3), 1, MAX_ARGON2_ITERATIONS))
                .withParallelism(parseCost("Argon2 lane count", hash.group(4), 1, MAX_ARGON2_LANES))
                .withSalt(Base64.getDecoder().decode(hash.group(5)))
                .build();
        byte[] expected = Base64.getDecoder().decode(hash.group(6));
        return password -> MessageDigest.isEqual(expected, computeArgon2(parameters, password, expected.length));
    }

    private static Predicate<byte[]> parseBcrypt(Matcher hash) {
        parseCost("bcrypt cost", hash.group(1), 4, MAX_BCRYPT_COST);
        return password -> OpenBSDBCrypt.checkPassword(hash.group(), password);
    }

    private static Predicate<byte[]> parseShaCrypt(Matcher hash) {
        if (hash.group(1) != null) {
            parseCost("SHA-crypt round count", hash.group(1), 1000, MAX_ROUNDS);
        }
        return createCryptVerifier(hash);
    }

    private static Predicate<byte[]> createCryptVerifier(Matcher hash) {
        return password -> MessageDigest.isEqual(
                hash.group().getBytes(UTF_8),
                Crypt.crypt(password, hash.group()).getBytes(UTF_8));
    }

    private static Predicate<byte[]> parsePbkdf2(Matcher hash) {
        int roundCount = parseCost("PBKDF2 round count", hash.group(2), 1, MAX_ROUNDS);
        byte[] expected = HexFormat.of().parseHex(hash.group(3));
        return password -> {
            PKCS5S2ParametersGenerator hmacSha1 = new PKCS5S2ParametersGenerator();
            hmacSha1.init(password, hash.group(1).getBytes(UTF_8), roundCount);
            return MessageDigest.isEqual(
                    expected, ((KeyParameter) hmacSha1.generateDerivedParameters(expected.length * 8)).getKey());
        };
    }

    /** The encoded value is the digest of password and salt, followed by the salt. */
    private static Predicate<byte[]> parseDigest(String algorithm, Field field, boolean salted) {
        int digestBytes = DigestUtils.getDigest(algorithm).getDigestLength();
        // Dovecot tells an unsalted digest's encoding from its length.
        byte[] decoded = field.decodeBytes(!salted && field.value().length() == 2 * digestBytes);
        if (salted
                ? decoded.length <= digestBytes || decoded.length > MAX_SALTED_DIGEST_BYTES
                : decoded.length != digestBytes) {
            throw field.createSyntaxError();
        }
        HexFormat hex = HexFormat.of();
        return new WeakHash(
                algorithm, hex.formatHex(decoded, digestBytes, decoded.length), hex.formatHex(decoded, 0, digestBytes));
    }

    private static byte[] computeArgon2(Argon2Parameters parameters, byte[] password, int digestBytes) {
        int memoryKib = Math.min(parameters.getMemory(), ARGON2_BUDGET_KIB);
        AVAILABLE_ARGON2_KIB.acquireUninterruptibly(memoryKib);
        try {
            Argon2BytesGenerator generator = new Argon2BytesGenerator();
            generator.init(parameters);
            byte[] digest = new byte[digestBytes];
            generator.generateBytes(password, digest);
            return digest;
        } finally {
            AVAILABLE_ARGON2_KIB.release(memoryKib);
        }
    }

    private static int parseCost(String name, String digits, int minimum, int maximum) {
        int value = Integer.parseInt(digits);
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException("the " + name + " " + value + " is outside " + minimum + ".." + maximum);
        }
        return value;
    }
}
