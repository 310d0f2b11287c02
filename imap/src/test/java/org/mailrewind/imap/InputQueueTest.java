package org.mailrewind.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InputQueueTest {
    @Test
    void singleBytesShareChunks() {
        byte[] expected = new byte[10_000];
        new Random(1).nextBytes(expected);
        InputQueue queue = new InputQueue(new EmbeddedChannel());
        for (byte value : expected) {
            queue.add(new byte[] {value});
        }

        List<ByteBuffer> pieces = new ArrayList<>();
        queue.readBytes(expected.length, pieces::add);

        ByteBuffer actual = ByteBuffer.allocate(expected.length);
        pieces.forEach(actual::put);
        assertThat(actual.array()).isEqualTo(expected);
        assertThat(pieces).hasSizeLessThanOrEqualTo(10);
    }
}
