package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UidSetTest {
    private static final int UID_LIMIT = 40;

    @Test
    void setOperationsAgreeWithMembership() {
        Random random = new Random(1);
        for (int round = 0; round < 1000; round++) {
            long[] leftUids = random.longs(random.nextInt(30), 1, UID_LIMIT).toArray();
            UidSet left = UidSet.of(leftUids);
            UidSet right =
                    UidSet.of(random.longs(random.nextInt(30), 1, UID_LIMIT).toArray());

            assertMembers(left, uid -> LongStream.of(leftUids).anyMatch(member -> member == uid));
            assertMembers(left.union(right), uid -> left.contains(uid) || right.contains(uid));
            assertMembers(left.intersect(right), uid -> left.contains(uid) && right.contains(uid));
            assertMembers(left.subtract(right), uid -> left.contains(uid) && !right.contains(uid));
            long first = random.nextInt(UID_LIMIT);
            long last = random.nextInt(UID_LIMIT);
            assertMembers(left.between(first, last), uid -> left.contains(uid) && uid >= first && uid <= last);
        }
    }

    @Test
    void keepsUnsignedUidsThroughTheWireForm() {
        UidSet uids = UidSet.of(1, 2, 3, 7, UidSet.MAX_UID);

        assertThat(UidSet.fromProto(uids.toProto())).hasToString("1:3,7,4294967295");
    }

    private static void assertMembers(UidSet actual, LongPredicate isMember) {
        long[] expected = LongStream.range(1, UID_LIMIT).filter(isMember).toArray();
        assertThat(actual.stream().toArray()).isEqualTo(expected);
        assertThat(actual.size()).isEqualTo(expected.length);
        assertThat(actual).isEqualTo(UidSet.of(expected));
    }
}
