package org.mailrewind.store;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * A shard's part of an operation. The row never expires, because a request can be delayed without limit.
 *
 * @param removedCount the messages that it has removed or restored; for an import, its writes
 * @param started whether {@code startPosition} is set; release 0.1.0 stored only {@code removedCount}
 * @param startPosition the operation affects no message that arrived after this position
 * @param finished the operation has no further effect
 * @param request from feature level 3, the serialized request, for a coordinator that loses its record; otherwise empty
 */
public record StoredOperation(
        long removedCount, boolean started, long startPosition, boolean finished, ByteString request) {
    public StoredOperation(long removedCount, boolean started, long startPosition, boolean finished) {
        this(removedCount, started, startPosition, finished, ByteString.EMPTY);
    }

    public StoredOperation startAt(long position, ByteString firstRequest) {
        return started ? this : new StoredOperation(removedCount, true, position, false, firstRequest);
    }

    public StoredOperation addRemoved(long count) {
        return new StoredOperation(removedCount + count, started, startPosition, finished, request);
    }

    public StoredOperation finish() {
        return new StoredOperation(removedCount, true, startPosition, true, request);
    }

    static StoredOperation decode(byte @Nullable [] value) {
        if (value == null) {
            return new StoredOperation(0, false, 0, false);
        }
        Decoder in = new Decoder(value);
        long removedCount = in.readVarint();
        return in.hasRemaining()
                ? new StoredOperation(
                        removedCount, true, in.readVarint(), in.readBoolean(), ByteString.copyFrom(in.readRemaining()))
                : new StoredOperation(removedCount, false, 0, false);
    }

    byte[] encode() {
        Encoder out = new Encoder().putVarint(removedCount);
        return (started ? out.putVarint(startPosition).putBoolean(finished).putRaw(request.toByteArray()) : out)
                .build();
    }
}
