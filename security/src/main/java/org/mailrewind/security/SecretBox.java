package org.mailrewind.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Arrays;
import org.bouncycastle.crypto.engines.XSalsa20Engine;
import org.bouncycastle.crypto.macs.Poly1305;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.crypto.params.ParametersWithIV;
import org.bouncycastle.jcajce.provider.digest.Blake2b;
import org.jspecify.annotations.Nullable;

/** Decrypts NaCl's secretbox (XSalsa20-Poly1305), the authenticated cipher of rspamd's Lua API. Thread-safe. */
public final class SecretBox {
    private static final int NONCE_BYTES = 24;
    private static final int TAG_BYTES = 16;
    private static final int TAG_KEY_BYTES = 32;
    private static final int CIPHERTEXT_OFFSET = NONCE_BYTES + TAG_BYTES;

    private final KeyParameter key;

    /** Derives the key from {@code secret} as rspamd does. */
    public SecretBox(String secret) {
        key = new KeyParameter(new Blake2b.Blake2b256().digest(secret.getBytes(UTF_8)));
    }

    /** Takes the nonce, the tag and the ciphertext. Returns null unless this key has authenticated them. */
    public byte @Nullable [] decrypt(byte[] box) {
        if (box.length < CIPHERTEXT_OFFSET) {
            return null;
        }
        XSalsa20Engine cipher = new XSalsa20Engine();
        cipher.init(false, new ParametersWithIV(key, box, 0, NONCE_BYTES));
        byte[] tagKey = new byte[TAG_KEY_BYTES];
        cipher.processBytes(tagKey, 0, TAG_KEY_BYTES, tagKey, 0);
        byte[] plaintext = new byte[box.length - CIPHERTEXT_OFFSET];
        Poly1305 authenticator = new Poly1305();
        authenticator.init(new KeyParameter(tagKey));
        authenticator.update(box, CIPHERTEXT_OFFSET, plaintext.length);
        byte[] expectedTag = new byte[TAG_BYTES];
        authenticator.doFinal(expectedTag, 0);
        if (!MessageDigest.isEqual(expectedTag, Arrays.copyOfRange(box, NONCE_BYTES, CIPHERTEXT_OFFSET))) {
            return null;
        }
        cipher.processBytes(box, CIPHERTEXT_OFFSET, plaintext.length, plaintext, 0);
        return plaintext;
    }
}
