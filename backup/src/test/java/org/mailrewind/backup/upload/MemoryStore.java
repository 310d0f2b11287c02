package org.mailrewind.backup.upload;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.mailrewind.backup.store.ObjectStore;

/** A store whose listings are in descending order. Its {@code interceptor} decides what becomes of each request. */
record MemoryStore(NavigableMap<String, byte[]> objects, Interceptor interceptor) implements ObjectStore {
    enum Method {
        PUT,
        DELETE,
        READ
    }

    interface Interceptor {
        /** {@code effect} applies a write, and may run at any time, or repeatedly. */
        void handleRequest(Method method, String name, Runnable effect);
    }

    MemoryStore() {
        this(new ConcurrentSkipListMap<>(), (_, _, effect) -> effect.run());
    }

    List<String> listNames(String part) {
        return objects.keySet().stream().filter(name -> name.contains(part)).toList();
    }

    @Override
    public void putObject(String name, byte[] content) {
        interceptor.handleRequest(Method.PUT, name, () -> objects.put(name, content));
    }

    @Override
    public void deleteObject(String name) {
        interceptor.handleRequest(Method.DELETE, name, () -> objects.remove(name));
    }

    @Override
    public Optional<byte[]> findObject(String name) {
        interceptor.handleRequest(Method.READ, name, () -> {});
        return Optional.ofNullable(objects.get(name));
    }

    @Override
    public Stream<String> listObjects(String directory, String startAfter) {
        return listPaths(directory + "/").filter(path -> !path.contains("/") && path.compareTo(startAfter) > 0);
    }

    @Override
    public Stream<String> listDirectories(String directory) {
        return listPaths(directory.isEmpty() ? "" : directory + "/")
                .filter(path -> path.contains("/"))
                .map(path -> path.substring(0, path.indexOf('/')))
                .distinct();
    }

    private Stream<String> listPaths(String prefix) {
        interceptor.handleRequest(Method.READ, prefix, () -> {});
        return List.copyOf(objects.subMap(prefix, prefix + "~").keySet()).reversed().stream()
                .map(name -> name.substring(prefix.length()));
    }
}
