package org.mailrewind.cli.migration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorInputStream;

/** Reads a Maildir's mail files. Dovecot's plugins keep a file's name, so only its first bytes reveal its format. */
final class MaildirFiles {
    /** Above the largest email that a cluster accepts. It bounds the memory that one compressed file can take. */
    private static final int MAX_EMAIL_BYTES = 64 << 20;

    private static final int PREFIX_BYTES = 64;
    private static final String ENCRYPTION_MAGIC = "CRYPTED\3\7";
    private static final String DOVECOT_LZ4_MAGIC = "Dovecot-LZ4\r*\233\305";
    private static final Map<String, String> FORMATS_BY_MAGIC = Map.of(
            "\37\213", CompressorStreamFactory.GZIP,
            "BZh", CompressorStreamFactory.BZIP2,
            "\3757zXZ", CompressorStreamFactory.XZ,
            "(\265/\375", CompressorStreamFactory.ZSTANDARD,
            "\4\"M\30", CompressorStreamFactory.LZ4_FRAMED);
    /** A control character where the name of the first header field belongs. */
    private static final Pattern BINARY_PREFIX = Pattern.compile("[^:\n]*[\\x00-\\x08\\x0E-\\x1F]");

    private MaildirFiles() {}

    /** Returns the email in its wire form, or fails if the file is encrypted, damaged or not an email. */
    static byte[] readEmail(Path file) throws IOException {
        MaildirFormat.ExportedName exported = MaildirFormat.findExportedName(
                MaildirFormat.getBaseName(file.getFileName().toString()));
        if (exported == null) {
            return decodeEmail(file);
        }
        // An export writes the stored bytes, whatever their line endings and first bytes.
        long sizeBytes = exported.sizeBytes();
        byte[] email = Files.size(file) == sizeBytes && sizeBytes <= MAX_EMAIL_BYTES
                ? Files.readAllBytes(file)
                : decodeEmail(file);
        if (email.length != sizeBytes) {
            throw new IOException("the email has " + email.length + " bytes, but was exported with " + sizeBytes
                    + "; export it again, or rename the file to import it as it is");
        }
        return email;
    }

    /** Returns when an exported file was last written or renamed. Its modification time is its email's date. */
    static FileTime readChangeTime(Path file) {
        try {
            return (FileTime) Files.getAttribute(file, "unix:ctime");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] decodeEmail(Path file) throws IOException {
        byte[] email;
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            email = decompress(input);
        }
        if (email.length > MAX_EMAIL_BYTES) {
            throw new IOException("the email is larger than " + MAX_EMAIL_BYTES + " bytes");
        }
        String prefix = new String(email, 0, Math.min(email.length, PREFIX_BYTES), ISO_8859_1);
        if (prefix.startsWith(ENCRYPTION_MAGIC)) {
            throw new IOException(
                    "the file is encrypted by Dovecot's mail_crypt; decrypt it, keeping its name and date");
        }
        if (BINARY_PREFIX.matcher(prefix).lookingAt()) {
            throw new IOException("the file starts with binary data of an unknown format instead of a header field");
        }
        return LineEndings.convertToCrlf(email);
    }

    private static byte[] decompress(InputStream input) throws IOException {
        input.mark(PREFIX_BYTES);
        String prefix = new String(input.readNBytes(PREFIX_BYTES), ISO_8859_1);
        input.reset();
        if (prefix.startsWith(DOVECOT_LZ4_MAGIC)) {
            return decompressDovecotLz4(new DataInputStream(input));
        }
        for (Map.Entry<String, String> format : FORMATS_BY_MAGIC.entrySet()) {
            if (prefix.startsWith(format.getKey())) {
                try (InputStream decoder =
                        new CompressorStreamFactory(true).createCompressorInputStream(format.getValue(), input)) {
                    return decoder.readNBytes(MAX_EMAIL_BYTES + 1);
                }
            }
        }
        return input.readNBytes(MAX_EMAIL_BYTES + 1);
    }

    /** The magic and the maximum block size are followed by LZ4 blocks, each after its 32-bit big-endian length. */
    private static byte[] decompressDovecotLz4(DataInputStream input) throws IOException {
        input.skipNBytes(DOVECOT_LZ4_MAGIC.length() + Integer.BYTES);
        ByteArrayOutputStream email = new ByteArrayOutputStream();
        while (input.available() > 0 && email.size() <= MAX_EMAIL_BYTES) {
            int blockBytes = input.readInt();
            byte[] block = input.readNBytes(Math.clamp(blockBytes, 0, MAX_EMAIL_BYTES));
            if (block.length != blockBytes) {
                throw new IOException("the LZ4 data is truncated or damaged");
            }
            try (InputStream decoder = new BlockLZ4CompressorInputStream(new ByteArrayInputStream(block))) {
                email.writeBytes(decoder.readNBytes(MAX_EMAIL_BYTES + 1 - email.size()));
            }
        }
        return email.toByteArray();
    }
}
