package org.mailrewind.security;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Creates and reads the files that hold tokens and keys. */
public final class SecretFiles {
    private static final int TOKEN_BYTES = 32;
    private static final int MIN_TOKEN_CHARS = 16;

    private SecretFiles() {}

    /** Creates {@code file} with mode 0600. Fails if it exists. */
    public static void create(Path file, String content) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, content);
    }

    /** Creates {@code file} with a random bearer token. */
    public static void createToken(Path file) throws IOException {
        byte[] token = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(token);
        create(file, HexFormat.of().formatHex(token) + "\n");
    }

    /** Reads a token without its byte order mark and surrounding white space. */
    public static String readToken(Path file) throws IOException {
        String token;
        try {
            token = Files.readString(file).replace("\uFEFF", "").strip();
        } catch (CharacterCodingException e) {
            throw new IOException(file + " is not UTF-8 text; save it in that encoding", e);
        }
        if (token.length() < MIN_TOKEN_CHARS || !token.matches("\\p{Graph}+")) {
            throw new IOException(file + " must hold one word of at least " + MIN_TOKEN_CHARS
                    + " ASCII characters; create it with `mailrewind token create`");
        }
        return token;
    }
}
