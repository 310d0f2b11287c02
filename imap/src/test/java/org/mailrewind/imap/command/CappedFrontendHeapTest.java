package org.mailrewind.imap.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.security.PasswordHashes;
import org.mailrewind.shard.CappedHeap;

/** Runs {@link #main} in a process whose heap is smaller than what each case would need without its bound. */
class CappedFrontendHeapTest {
    enum Case {
        CONCURRENT_PASSWORD_HASHES,
        ANCESTORS_OF_DEEP_FOLDERS
    }

    @ParameterizedTest
    @EnumSource
    void processSurvives(Case testCase) throws IOException, InterruptedException {
        CappedHeap.runMain(getClass(), List.of("-Xmx64m"), testCase.name());
    }

    static void main(String[] arguments) {
        switch (Case.valueOf(arguments[0])) {
            case CONCURRENT_PASSWORD_HASHES -> hashPasswords();
            case ANCESTORS_OF_DEEP_FOLDERS -> visitAncestors();
        }
    }

    /** Each hash takes 19 MiB. */
    private static void hashPasswords() {
        IntStream.range(0, 16)
                .mapToObj(_ -> CompletableFuture.supplyAsync(
                        () -> PasswordHashes.hashPassword("password"), Thread.ofPlatform()::start))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** The ancestors would take 120 MB. */
    private static void visitAncestors() {
        List<String> names = IntStream.range(0, 2000)
                .mapToObj(index -> index + "a".repeat(890) + "/b".repeat(63))
                .toList();
        AtomicInteger nameCount = new AtomicInteger();
        new NameHierarchy(names).visitWithAncestors(_ -> nameCount.incrementAndGet());
        assertThat(nameCount).hasValue(2000 * 64);
    }
}
