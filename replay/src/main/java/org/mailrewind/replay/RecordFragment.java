package org.mailrewind.replay;

import com.google.protobuf.Parser;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;

/** Serialized fields that many records have in common, and that are parsed once for all of them. Thread-safe. */
public final class RecordFragment {
    private final byte[] bytes;
    private final int hash;

    // The position in a record decides the type.
    private volatile @Nullable Verb action;
    private volatile @Nullable Verb delivery;
    private volatile @Nullable NamedMessage namedMessage;
    private volatile @Nullable MessageImages images;

    /** Takes ownership of {@code bytes}. */
    public RecordFragment(byte[] bytes) {
        this.bytes = bytes;
        hash = Arrays.hashCode(bytes);
    }

    /** The caller must not change the result. */
    public byte[] getBytes() {
        return bytes;
    }

    Verb parseAction() {
        Verb parsed = action;
        if (parsed == null) {
            parsed = parseBytes(Verb.parser());
            action = parsed;
        }
        return parsed;
    }

    Verb parseDelivery() {
        Verb parsed = delivery;
        if (parsed == null) {
            parsed = Verb.newBuilder().setDeliver(parseBytes(Deliver.parser())).build();
            delivery = parsed;
        }
        return parsed;
    }

    NamedMessage parseNamedMessage() {
        NamedMessage parsed = namedMessage;
        if (parsed == null) {
            parsed = parseBytes(NamedMessage.parser());
            namedMessage = parsed;
        }
        return parsed;
    }

    MessageImages parseImages() {
        MessageImages parsed = images;
        if (parsed == null) {
            parsed = parseBytes(MessageImages.parser());
            images = parsed;
        }
        return parsed;
    }

    private <M> M parseBytes(Parser<M> parser) {
        return FieldScanner.parseMessage(parser, bytes, 0, bytes.length);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RecordFragment fragment && Arrays.equals(bytes, fragment.bytes);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
