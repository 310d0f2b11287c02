package org.mailrewind.backup.upload;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.store.EncryptedStore;

final class LagMonitorTest extends StoreFixture {
    private static final List<Integer> GROUPS = List.of(SimulatedGroup.GROUP);

    @TempDir
    private Path lagDirectory;

    private LagMonitor createMonitor() {
        return new LagMonitor(group.createOptions(), lagDirectory.resolve("backup-end"));
    }

    @Test
    void leaderThatUploadsNothingShowsInTheLag() throws IOException {
        LagMonitor monitor = createMonitor();
        runCycles(3);
        monitor.measureLagIfDue(backup, GROUPS);
        group.advanceTime(9000);
        assertThat(monitor.getLagMs()).isZero();

        group.advanceTime(61_000);
        monitor.measureLagIfDue(backup, GROUPS);

        assertThat(monitor.getLagMs()).isEqualTo(70_000);
        assertThat(monitor.findCause()).get().asString().contains("the leader of coordinator");
    }

    @Test
    void lagOutlastsARestartDuringAnOutage() throws IOException {
        runCycles(3);
        createMonitor().measureLagIfDue(backup, GROUPS);
        group.advanceTime(90_000);
        MemoryStore failing = new MemoryStore(store.objects(), (_, _, _) -> {
            throw new BackupException("ServiceUnavailable");
        });

        LagMonitor restarted = createMonitor();
        restarted.measureLagIfDue(new ClusterBackup(new EncryptedStore(failing, "key"), backup.id()), GROUPS);

        assertThat(restarted.getLagMs()).isEqualTo(90_000);
        assertThat(restarted.findCause()).contains("ServiceUnavailable");
    }
}
