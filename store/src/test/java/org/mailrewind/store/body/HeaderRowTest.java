package org.mailrewind.store.body;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.model.ContentDigest;

class HeaderRowTest {
    /** Stored rows depend on the algorithm. */
    @Test
    void digestIsXxh3() {
        assertThat(ContentDigest.computeDigest(new byte[0])).isEqualTo(0x2D06800538D394C2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\n", "\r\n", "Subject: test\r\n\r\n"})
    void bothFormatsReturnTheHeaderAndADigestDetectsAChange(String text) {
        ByteString header = ByteString.copyFromUtf8(text);
        byte[] plainRow = HeaderRow.encodeRow(header, OptionalLong.empty());
        byte[] row = HeaderRow.encodeRow(header, OptionalLong.of(ContentDigest.computeDigest(header.toByteArray())));

        assertThat(HeaderRow.getHeader(plainRow)).isEqualTo(header);
        assertThat(HeaderRow.getHeader(row)).isEqualTo(header);
        assertThat(HeaderRow.isIntact(plainRow)).isTrue();
        assertThat(HeaderRow.isIntact(row)).isTrue();
        row[row.length - 1] ^= 1;
        assertThat(HeaderRow.isIntact(row)).isFalse();
    }
}
