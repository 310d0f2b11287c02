package org.mailrewind.rpc;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Mutual challenge-response over the cluster's shared secret, which never crosses the wire. It keeps out stray
 * processes and other clusters; only TLS protects against an attacker on the network path.
 */
final class ClusterSecret {
    static final int NONCE_BYTES = 16;
    private static final String ALGORITHM = "HmacSHA256";
    private static final SecureRandom RANDOM = new SecureRandom();

    private final SecretKeySpec key;

    ClusterSecret(byte[] secret) {
        this.key = new SecretKeySpec(secret, ALGORITHM);
    }

    static byte[] generateNonce() {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        return nonce;
    }

    /** Returns the proof for a frame of {@code frameType}; the type keeps a proof from being reflected. */
    byte[] computeProof(byte frameType, byte[] clientNonce, byte[] serverNonce) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            mac.update(frameType);
            mac.update(clientNonce);
            return mac.doFinal(serverNonce);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK provides " + ALGORITHM, e);
        }
    }

    boolean verifyProof(byte frameType, byte[] clientNonce, byte[] serverNonce, ByteBuffer proof) {
        byte[] actual = new byte[proof.remaining()];
        proof.get(actual);
        return MessageDigest.isEqual(computeProof(frameType, clientNonce, serverNonce), actual);
    }
}
