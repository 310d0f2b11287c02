package org.mailrewind.mime;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;

/** The header block {@code [start, end)} of a MIME part and what it says about the body. */
record PartHeader(
        HeaderBlock fields,
        int start,
        int end,
        MimePart.Kind kind,
        String type,
        String subtype,
        ParameterizedValue contentType,
        String transferEncoding) {
    private static final ParameterizedValue TEXT = new ParameterizedValue("text/plain", List.of());
    private static final ParameterizedValue MESSAGE = new ParameterizedValue("message/rfc822", List.of());
    private static final ParameterizedValue OPAQUE = new ParameterizedValue("application/octet-stream", List.of());

    /**
     * Parses a header block.
     *
     * @param inDigest whether the parent is a multipart/digest, whose parts are emails by default
     * @param mayNest false if a limit is reached, which turns a container into an opaque leaf
     */
    static PartHeader parse(ByteBuffer email, int start, int end, boolean inDigest, boolean mayNest) {
        HeaderBlock fields = HeaderBlock.of(email.slice(start, end - start));
        ParameterizedValue contentType = null;
        String encoding = "";
        for (HeaderCursor cursor = fields.openCursor(); cursor.advance(); ) {
            if (contentType == null && cursor.hasName("Content-Type")) {
                contentType = cursor.getField().parseParameterizedValue();
            } else if (encoding.isEmpty() && cursor.hasName("Content-Transfer-Encoding")) {
                encoding = cursor.getField().parseParameterizedValue().value().toLowerCase(Locale.ROOT);
            }
        }
        if (contentType == null) {
            contentType = inDigest ? MESSAGE : TEXT;
        }
        String mediaType = contentType.value().replace(" ", "").toLowerCase(Locale.ROOT);
        if (mediaType.indexOf('/') <= 0 || mediaType.endsWith("/")) {
            mediaType = TEXT.value();
        }
        MimePart.Kind kind = classify(mediaType, encoding);
        if (kind != MimePart.Kind.LEAF && !mayNest) {
            kind = MimePart.Kind.LEAF;
            contentType = OPAQUE;
            mediaType = OPAQUE.value();
        }
        int slash = mediaType.indexOf('/');
        return new PartHeader(
                fields,
                start,
                end,
                kind,
                mediaType.substring(0, slash),
                mediaType.substring(slash + 1),
                contentType,
                encoding.isEmpty() ? "7bit" : encoding);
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
