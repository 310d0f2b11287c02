package org.mailrewind.mime;

import java.io.InputStream;
import java.nio.ByteBuffer;

/** Removes the transfer encoding of a body, holding one piece of it at a time. */
final class ContentStream extends InputStream {
    static final int MAX_PIECE_BYTES = 16 * 1024;

    private final ByteBuffer body;
    private final String encoding;
    private final TransferDecoder decoder = new TransferDecoder();
    private ByteBuffer piece = ByteBuffer.allocate(0);

    ContentStream(ByteBuffer body, String encoding) {
        this.body = body;
        this.encoding = encoding;
    }

    @Override
    public int read() {
        return fillPiece() ? piece.get() & 0xFF : -1;
    }

    @Override
    public int read(byte[] target, int offset, int maxLength) {
        if (!fillPiece()) {
            return maxLength == 0 ? 0 : -1;
        }
        int length = Math.min(maxLength, piece.remaining());
        piece.get(target, offset, length);
        return length;
    }

    private boolean fillPiece() {
        while (!piece.hasRemaining() && body.hasRemaining()) {
            piece = decodeUntil(findPieceEnd());
        }
        return piece.hasRemaining();
    }

    /** Decodes and consumes the body up to the index {@code end}. */
    ByteBuffer decodeUntil(int end) {
        ByteBuffer encoded = body.slice(body.position(), end - body.position());
        body.position(end);
        return switch (encoding) {
            case "base64" -> decoder.decodeBase64Piece(ByteRange.of(encoded)).toBuffer();
            case "quoted-printable" ->
                TransferDecoder.decodeQuotedPrintable(ByteRange.of(encoded)).toBuffer();
            default -> encoded;
        };
    }

    /** Avoids splitting a quoted-printable escape, a soft line break, or whitespace that may end its line. */
    private int findPieceEnd() {
        if (body.remaining() <= MAX_PIECE_BYTES) {
            return body.limit();
        }
        int maxEnd = body.position() + MAX_PIECE_BYTES;
        for (int end = maxEnd; end >= body.position() + 2; end--) {
            byte last = body.get(end - 1);
            if (last == '\n' || (!Bytes.isWhitespace(last) && last != '=' && body.get(end - 2) != '=')) {
                return end;
            }
        }
        return maxEnd;
    }
}
