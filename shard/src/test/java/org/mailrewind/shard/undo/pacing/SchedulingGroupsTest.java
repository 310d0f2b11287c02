package org.mailrewind.shard.undo.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchedulingGroupsTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "0::/system.slice/a.service | system.slice/a.service | cpu.weight | 7 | true",
                "0::/ | . | cpu.weight | 7 | true",
                "0::/ | . | cpu.weight | 1 7 | false",
                "0::/a | a | cpu.stat | 7 | false",
                "3:cpuset:/ 2:cpu,cpuacct:/a 0::/ | cpu,cpuacct/a | cpu.shares | 7 | true",
                "1:cpu:/ 0::/ | cpu | cpu.shares | 1 7 | false",
                "1:cpu:/unmounted | cpu | cpu.shares | 7 | false"
            })
    void findsOtherMembersOfTheCpuCgroup(
            String memberships,
            String directory,
            String controllerFile,
            String pids,
            boolean expected,
            @TempDir Path root)
            throws IOException {
        Files.write(
                Files.createDirectories(root.resolve("proc/self")).resolve("cgroup"), List.of(memberships.split(" ")));
        Path group = Files.createDirectories(
                root.resolve("sys/fs/cgroup").resolve(directory).normalize());
        Files.createFile(group.resolve(controllerFile));
        Files.write(group.resolve("cgroup.procs"), List.of(pids.split(" ")));

        assertThat(SchedulingGroups.isSoleMember(root, 7)).isEqualTo(expected);
    }
}
