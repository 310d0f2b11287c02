package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.RenewalWitness;
import org.mailrewind.client.proto.RenewalBound;
import org.mailrewind.client.proto.RenewalBounds;

@Timeout(60)
class RenewalFileTest {
    @Test
    void storesTheHighestBoundsInPlaceOfADamagedFile(@TempDir Path directory) throws IOException, InterruptedException {
        Files.writeString(directory.resolve("renewals.pb"), "damaged");
        try (RenewalFile file = new RenewalFile(directory)) {
            RenewalWitness witness = file.loadWitness();
            witness.mergeBounds(createBounds("", 5, 10));
            witness.mergeBounds(createBounds("", 4, 20));

            assertThat(witness.getBounds()).isEqualTo(createBounds("", 5, 20));
            while (!file.loadWitness().getBounds().equals(witness.getBounds())) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    void witnessIgnoresAnotherInstallation() {
        RenewalWitness witness = new RenewalWitness(createBounds("a", 5, 10), CompletableFuture::completedFuture);

        witness.mergeBounds(createBounds("b", 6, 20));

        assertThat(witness.getBounds()).isEqualTo(createBounds("a", 5, 10));
    }

    private static RenewalBounds createBounds(String installationId, long skippedCount, long minValue) {
        return RenewalBounds.newBuilder()
                .setInstallationId(installationId)
                .putBoundsByShard(
                        3,
                        RenewalBound.newBuilder()
                                .setSkippedCount(skippedCount)
                                .setMinValue(minValue)
                                .build())
                .build();
    }
}
