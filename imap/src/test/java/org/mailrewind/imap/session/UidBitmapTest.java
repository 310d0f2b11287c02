package org.mailrewind.imap.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;

class UidBitmapTest {
    @Test
    void uidsAboveSignedRangeKeepTheirOrder() {
        UidSet uids = UidSet.of(1, 70_000, Integer.MAX_VALUE, 1L << 31, UidSet.MAX_UID);
        UidBitmap bitmap = new UidBitmap();
        bitmap.addAll(uids);
        assertThat(bitmap.toUidSet()).isEqualTo(uids);
        assertThat(bitmap.getRank(1L << 31)).isEqualTo(4);
        assertThat(bitmap.getUid(5)).isEqualTo(UidSet.MAX_UID).isEqualTo(bitmap.getLast());
        assertThat(bitmap.intersect(UidSet.of(1, 1L << 31, UidSet.MAX_UID)))
                .isEqualTo(UidSet.of(1, 1L << 31, UidSet.MAX_UID));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 300, 40_000})
    void intersectionAgreesWithUidSet(int maxRangeLength) {
        Random random = new Random(maxRangeLength);
        for (int i = 0; i < 30; i++) {
            UidSet content = createRandomSet(random, maxRangeLength);
            UidSet query = createRandomSet(random, 1 + random.nextInt(2 * maxRangeLength));
            UidBitmap bitmap = new UidBitmap();
            bitmap.addAll(content);
            bitmap.compact();
            assertThat(bitmap.intersect(query)).isEqualTo(content.intersect(query));
        }
    }

    private static UidSet createRandomSet(Random random, int maxRangeLength) {
        UidSet.Builder uids = new UidSet.Builder();
        for (long first = 1L + random.nextInt(maxRangeLength);
                first < 200_000;
                first += 1L + random.nextInt(3 * maxRangeLength)) {
            uids.addRange(first, first + random.nextInt(maxRangeLength));
        }
        return uids.build();
    }
}
