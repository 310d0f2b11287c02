package org.mailrewind.mime;

import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The header block {@code [start, end)} of a MIME part and what it says about the body. It keeps no parameters, whose
 * objects can be 25 times as large as their bytes.
 *
 * @param contentType the field that holds the parameters, if any applies
 * @param boundary of a multipart
 * @param isUtf7 whether {@link Utf7} turns the content into {@code charset}
 */
record PartHeader(
        HeaderBlock fields,
        int start,
        int end,
        MimePart.Kind kind,
        String type,
        String subtype,
        @Nullable HeaderField contentType,
        @Nullable String boundary,
        Charset charset,
        boolean isUtf7,
        DecodingVersion version,
        String transferEncoding) {
    private static final int PART_OVERHEAD_BYTES = 640;
    private static final ParameterizedValue TEXT = new ParameterizedValue("text/plain", List.of());
    private static final ParameterizedValue MESSAGE = new ParameterizedValue("message/rfc822", List.of());
    private static final ParameterizedValue OPAQUE = new ParameterizedValue("application/octet-stream", List.of());

    /**
     * Parses a header block.
     *
     * @param inDigest whether the parent is a multipart/digest, whose parts are emails by default
     * @param mayNest false if a limit is reached, which turns a container into an opaque leaf
     */
    static PartHeader parse(
            ByteBuffer email, int start, int end, boolean inDigest, boolean mayNest, DecodingVersion version) {
        HeaderBlock fields = HeaderBlock.of(email.slice(start, end - start));
        HeaderField field = null;
        String encoding = "";
        for (HeaderCursor cursor = fields.openCursor(); cursor.advance(); ) {
            if (field == null && cursor.hasName("Content-Type")) {
                field = cursor.getField();
            } else if (encoding.isEmpty() && cursor.hasName("Content-Transfer-Encoding")) {
                encoding = cursor.getField().parseParameterizedValue().value().toLowerCase(Locale.ROOT);
            }
        }
        ParameterizedValue defaultType = inDigest ? MESSAGE : TEXT;
        ParameterizedValue contentType = field == null ? defaultType : field.parseParameterizedValue();
        String mediaType = contentType.value().replace(" ", "").toLowerCase(Locale.ROOT);
        if (mediaType.indexOf('/') <= 0 || mediaType.endsWith("/")) {
            mediaType = TEXT.value();
        }
        MimePart.Kind kind = classify(mediaType, encoding);
        if (kind != MimePart.Kind.LEAF && !mayNest) {
            kind = MimePart.Kind.LEAF;
            field = null;
            contentType = OPAQUE;
            mediaType = OPAQUE.value();
        }
        String charset = contentType.findParameter("charset", version);
        int slash = mediaType.indexOf('/');
        return new PartHeader(
                fields,
                start,
                end,
                kind,
                mediaType.substring(0, slash),
                mediaType.substring(slash + 1),
                field,
                kind == MimePart.Kind.MULTIPART ? contentType.findParameter("boundary", version) : null,
                Charsets.resolveName(charset, version),
                charset != null && Utf7.hasName(charset) && version.isAtLeast(DecodingVersion.RELEASE_0_3),
                version,
                encoding.isEmpty() ? "7bit" : encoding);
    }

    /** Returns an upper bound of the heap that a tree keeps for the part, if the email's buffer has an array. */
    long estimateRetainedBytes() {
        // The boundary of an open multipart is kept as UTF-16 and as UTF-8.
        return PART_OVERHEAD_BYTES
                + type.length()
                + subtype.length()
                + transferEncoding.length()
                + (boundary == null ? 0 : 5L * boundary.length());
    }

    private static MimePart.Kind classify(String mediaType, String encoding) {
        if (mediaType.startsWith("multipart/")) {
            return MimePart.Kind.MULTIPART;
        }
        boolean isMessage = mediaType.equals("message/rfc822") || mediaType.equals("message/global");
        boolean isEncoded = encoding.equals("base64") || encoding.equals("quoted-printable");
        return isMessage && !isEncoded ? MimePart.Kind.MESSAGE : MimePart.Kind.LEAF;
    }
}
