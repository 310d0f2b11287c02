package org.mailrewind.login;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * What a client presents at a login.
 *
 * @param authorizationId the login that the client wants to act as; usually empty
 * @param password in the client's encoding, which is also that of an imported hash
 */
public record Credentials(String authorizationId, String login, ByteString password) {
    /**
     * Decodes a SASL PLAIN response (RFC 4616). One without three fields yields credentials that no mailbox has.
     *
     * @throws IllegalArgumentException if {@code base64} is not base64, such as the {@code *} of a client that cancels
     */
    public static Credentials decodePlain(String base64) {
        List<ByteString> fields = Arrays.stream(
                        new String(Base64.getDecoder().decode(base64), ISO_8859_1).split("\0", 4))
                .map(field -> ByteString.copyFrom(field, ISO_8859_1))
                .toList();
        return fields.size() == 3
                ? new Credentials(fields.get(0).toStringUtf8(), fields.get(1).toStringUtf8(), fields.get(2))
                : new Credentials("", "", ByteString.EMPTY);
    }

    @Override
    public String toString() {
        return "Credentials[" + login + "]";
    }
}
