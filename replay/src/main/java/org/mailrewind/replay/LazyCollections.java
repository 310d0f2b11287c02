package org.mailrewind.replay;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Lets a field start as a shared empty collection. A node keeps every mailbox's replay until the commit, the garbage collector
 * copies each of its objects, and most of its collections stay empty. Each method returns its argument unless that is empty.
 */
public final class LazyCollections {
    private LazyCollections() {}

    public static LongSet makeMutable(LongSet set) {
        return set.isEmpty() ? new LongOpenHashSet(4) : set;
    }

    public static <E> Set<E> makeMutable(Set<E> set) {
        return set.isEmpty() ? new HashSet<>(4) : set;
    }

    public static Long2LongMap makeMutable(Long2LongMap map) {
        return map.isEmpty() ? new Long2LongOpenHashMap(4) : map;
    }

    public static <V> Long2ObjectMap<V> makeMutable(Long2ObjectMap<V> map) {
        return map.isEmpty() ? new Long2ObjectOpenHashMap<>(8) : map;
    }

    public static <K, V> Map<K, V> makeMutable(Map<K, V> map) {
        return map.isEmpty() ? new HashMap<>(4) : map;
    }
}
