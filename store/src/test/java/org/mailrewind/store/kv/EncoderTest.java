package org.mailrewind.store.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EncoderTest {
    @Test
    void numbersRoundTripAndOrderedKeysSortAsUnsignedNumbers() {
        Random random = new Random(1);
        for (int i = 0; i < 10_000; i++) {
            long first = random.nextLong() >>> random.nextInt(64);
            long second = random.nextLong() >>> random.nextInt(64);
            Decoder in = new Decoder(new Encoder(1)
                    .putOrdered(first)
                    .putVarint(first)
                    .putSigned(-first)
                    .putFixed(first)
                    .putString("Zürich")
                    .build());

            assertThat(new long[] {in.readOrdered(), in.readVarint(), -in.readSigned(), in.readFixed()})
                    .containsOnly(first);
            assertThat(in.readString()).isEqualTo("Zürich");
            assertThat(in.hasRemaining()).isFalse();
            int keyOrder = Arrays.compareUnsigned(
                    new Encoder().putOrdered(first).build(),
                    new Encoder().putOrdered(second).build());
            assertThat(Integer.signum(keyOrder)).isEqualTo(Integer.signum(Long.compareUnsigned(first, second)));
        }
    }

    @Test
    void prefixEndCarriesPastTrailingMaximumBytes() {
        assertThat(Encoder.getPrefixEnd(new byte[] {1, 2})).containsExactly(1, 3);
        assertThat(Encoder.getPrefixEnd(new byte[] {1, -1, -1})).containsExactly(2);
    }
}
