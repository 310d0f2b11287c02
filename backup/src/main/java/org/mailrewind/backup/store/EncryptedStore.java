package org.mailrewind.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Stream;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Encrypts each object with AES-256-GCM under its own key, and binds it to its name. */
public final class EncryptedStore implements ObjectStore {
    private static final byte FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 33;
    private static final int TAG_BYTES = 16;
    private static final int DIGEST_BYTES = 20;
    /** No key encrypts twice, so the nonce is constant. */
    private static final GCMParameterSpec NONCE = new GCMParameterSpec(Byte.SIZE * TAG_BYTES, new byte[12]);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final ObjectStore store;
    private final byte[] encryptionKey;
    private final byte[] digestKey;

    public EncryptedStore(ObjectStore store, String secret) {
        this(
                store,
                computeMac(secret.getBytes(UTF_8), "mailrewind backup encryption".getBytes(UTF_8)),
                computeMac(secret.getBytes(UTF_8), "mailrewind backup digest".getBytes(UTF_8)));
    }

    private EncryptedStore(ObjectStore store, byte[] encryptionKey, byte[] digestKey) {
        this.store = store;
        this.encryptionKey = encryptionKey;
        this.digestKey = digestKey;
    }

    /** Returns a view of this store for a long task, whose reads outlast a transient failure. */
    public EncryptedStore withRetries() {
        return new EncryptedStore(new RetryingStore(store), encryptionKey, digestKey);
    }

    /** Returns a name for {@code content} that reveals nothing about it without the secret. */
    public String computeDigest(byte[] content) {
        return HexFormat.of().formatHex(computeMac(digestKey, content), 0, DIGEST_BYTES);
    }

    @Override
    public void createRootDirectory(String name) {
        store.createRootDirectory(name);
    }

    @Override
    public void putObject(String name, byte[] content) {
        byte[] header = new byte[HEADER_BYTES];
        RANDOM.nextBytes(header);
        header[0] = FORMAT_VERSION;
        byte[] object = Arrays.copyOf(header, HEADER_BYTES + content.length + TAG_BYTES);
        try {
            createCipher(Cipher.ENCRYPT_MODE, name, header).doFinal(content, 0, content.length, object, HEADER_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        store.putObject(name, object);
    }

    @Override
    public Optional<byte[]> findObject(String name) {
        return store.findObject(name).map(object -> decryptObject(name, object));
    }

    private byte[] decryptObject(String name, byte[] object) {
        try {
            if (object.length < HEADER_BYTES + TAG_BYTES) {
                throw new AEADBadTagException();
            }
            return createCipher(Cipher.DECRYPT_MODE, name, Arrays.copyOf(object, HEADER_BYTES))
                    .doFinal(object, HEADER_BYTES, object.length - HEADER_BYTES);
        } catch (GeneralSecurityException _) {
            throw new BackupException.DamagedException(name + " is damaged, or backup.key_file is the wrong key");
        }
    }

    private Cipher createCipher(int mode, String name, byte[] header) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, new SecretKeySpec(computeMac(encryptionKey, header), "AES"), NONCE);
        cipher.updateAAD(name.getBytes(UTF_8));
        return cipher;
    }

    private static byte[] computeMac(byte[] key, byte[] content) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
            return mac.doFinal(content);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void deleteObject(String name) {
        store.deleteObject(name);
    }

    @Override
    public Stream<String> listObjects(String directory, String startAfter) {
        return store.listObjects(directory, startAfter);
    }

    @Override
    public Stream<String> listDirectories(String directory) {
        return store.listDirectories(directory);
    }

    @Override
    public void close() {
        store.close();
    }
}
