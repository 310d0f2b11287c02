package org.mailrewind.replay.family;

import static org.mailrewind.replay.LazyCollections.makeMutable;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.replay.ReplaySource;

/**
 * Rule 10: finds the emails that the deletion of another edition would reinstate. It reads no row before the first lookup, and
 * reads a header only if two emails share a Message-ID.
 */
final class EditionIndex {
    private static final long NO_RECEIVED = 0;

    /** The emails with one Message-ID. A sender can give it to any number of deliveries, so a lookup must not visit them all. */
    private static final class Group {
        final LongList unreadEmailIds = new LongArrayList(1);

        /** The keys are the hash of each later Received field, the complement of that of the first, or else {@link #NO_RECEIVED}. */
        final Long2ObjectMap<LongList> appendedIdsByReceived = new Long2ObjectOpenHashMap<>(0);

        /** Equal first Received fields do not link two deliveries, since all those of one second have them. */
        final Long2ObjectMap<LongList> deliveredIdsByReceived = new Long2ObjectOpenHashMap<>(0);

        boolean hasOnlyEmail(long emailId) {
            return appendedIdsByReceived.isEmpty()
                    && deliveredIdsByReceived.isEmpty()
                    && unreadEmailIds.size() == 1
                    && unreadEmailIds.getLong(0) == emailId;
        }

        void takeEditions(long emailId, ReplaySource source, LongPredicate visitor) {
            for (long unreadId : unreadEmailIds) {
                long[] hashes = source.listReceivedHashes(new EmailId(unreadId));
                Long2ObjectMap<LongList> index =
                        source.isDelivered(new EmailId(unreadId)) ? deliveredIdsByReceived : appendedIdsByReceived;
                addKey(index, hashes.length == 0 ? NO_RECEIVED : ~hashes[0], unreadId);
                Arrays.stream(hashes).skip(1).forEach(hash -> addKey(index, hash, unreadId));
            }
            unreadEmailIds.clear();
            long[] hashes = source.listReceivedHashes(new EmailId(emailId));
            takeMatches(appendedIdsByReceived, hashes, 0, visitor);
            if (!deliveredIdsByReceived.isEmpty()) {
                takeMatches(deliveredIdsByReceived, hashes, source.isDelivered(new EmailId(emailId)) ? 1 : 0, visitor);
            }
        }

        /** Compares the other emails' first Received field only with {@code hashes} from {@code startIndex}. */
        private static void takeMatches(
                Long2ObjectMap<LongList> emailIdsByReceived, long[] hashes, int startIndex, LongPredicate visitor) {
            LongStream keys = hashes.length == 0
                    ? Arrays.stream(emailIdsByReceived.keySet().toLongArray())
                    : LongStream.concat(
                            LongStream.of(NO_RECEIVED, hashes[0]),
                            Arrays.stream(hashes).skip(startIndex).map(hash -> ~hash));
            keys.forEach(key -> {
                LongList editionIds = emailIdsByReceived.get(key);
                if (editionIds != null && editionIds.removeIf(visitor) && editionIds.isEmpty()) {
                    emailIdsByReceived.remove(key);
                }
            });
        }

        private static void addKey(Long2ObjectMap<LongList> emailIdsByReceived, long key, long emailId) {
            emailIdsByReceived.computeIfAbsent(key, _ -> new LongArrayList(1)).add(emailId);
        }
    }

    private final LongList unreadEmailIds = new LongArrayList(0);
    private Long2ObjectMap<Group> groupsByHash = Long2ObjectMaps.emptyMap();

    void addEmail(long emailId) {
        unreadEmailIds.add(emailId);
    }

    boolean isEmpty() {
        return unreadEmailIds.isEmpty() && groupsByHash.isEmpty();
    }

    /** Visits the editions of {@code emailId}, possibly several times, and removes those for which {@code visitor} returns true. */
    void takeEditions(long emailId, ReplaySource source, LongPredicate visitor) {
        Group group = findGroup(emailId, source);
        if (group != null) {
            group.takeEditions(emailId, source, visitor);
        }
    }

    /** Returns false if no other email here has the Message-ID of {@code emailId}. */
    boolean mayHaveEdition(long emailId, ReplaySource source) {
        return findGroup(emailId, source) != null;
    }

    private @Nullable Group findGroup(long emailId, ReplaySource source) {
        for (int index = 0; index < unreadEmailIds.size(); index++) {
            long hash = source.findMessageIdHash(new EmailId(unreadEmailIds.getLong(index)));
            if (hash != 0) {
                groupsByHash = makeMutable(groupsByHash);
                groupsByHash
                        .computeIfAbsent(hash, _ -> new Group())
                        .unreadEmailIds
                        .add(unreadEmailIds.getLong(index));
            }
        }
        unreadEmailIds.clear();
        Group group = groupsByHash.get(source.findMessageIdHash(new EmailId(emailId)));
        return group == null || group.hasOnlyEmail(emailId) ? null : group;
    }
}
