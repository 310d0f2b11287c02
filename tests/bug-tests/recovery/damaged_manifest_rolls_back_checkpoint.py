#!/usr/bin/env python3
"""One flipped bit in RocksDB's MANIFEST passes checkpoint verification and drops acknowledged mail (REP-5, REP-7, P2).

Trigger:  on the shard's leader, one bit is flipped in the length field of the last record of the database's MANIFEST,
          before the next checkpoint. With --scenario replace (default), the intact disks of the two followers are then
          replaced one at a time. With --scenario reset-loop, a compaction follows the damage, and the damaged node is
          only restarted. With --control, the bit is flipped in that record's payload. Compaction timing decides which
          of the two results shows.
Expected: the checkpoint is refused as damaged, as in the control, and every acknowledged email stays.
Got:      RocksDB takes the record for a torn tail and ignores the rest of the file. The checkpoint passes verification with
          old rows, and a replica that installs it continues from the checkpoint's log index. After a compaction the
          checkpoint lacks a table file, still passes, and is installed again at every reset.
"""

import struct
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, poll_until, run_main, wait_until

ADDRESS = "user@example.org"
FILLER_ADDRESS = "filler@example.org"
RECORD_HEADER_BYTES = 7  # CRC (4), little-endian length (2), type (1)
FLIPPED_BIT = 0x40
MAX_ATTEMPT_COUNT = 3
MAX_MANIFEST_BYTES = 12 << 10  # Keeps the enlarged length beyond the end of the file.


def damage_manifest(shard_directory, in_payload):
    current = next(shard_directory.rglob("CURRENT"))
    path = current.with_name(current.read_text().strip())
    content = path.read_bytes()
    if len(content) > MAX_MANIFEST_BYTES:
        raise SetupError(f"{path} has {len(content)} bytes, more than {MAX_MANIFEST_BYTES}")
    record_offset = next_offset = 0
    while next_offset < len(content):
        record_offset = next_offset
        next_offset += RECORD_HEADER_BYTES + struct.unpack_from("<H", content, next_offset + 4)[0]
    offset = record_offset + (RECORD_HEADER_BYTES if in_payload else 5)
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes([content[offset] ^ FLIPPED_BIT]))
    log_progress(f"flipped one bit at offset {offset} of {len(content)} in {path.name}")


def run_scenario(arguments):
    with Cluster(arguments.base_port, settings={"storage.log_size": "64MiB"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS, FILLER_ADDRESS])
        leader = wait_until(lambda: cluster.find_leader(0), 30, "a leader")
        acknowledged = cluster.deliver_emails(ADDRESS, "early", 5)
        # RocksDB usually compacts at the second checkpoint, and not at the third.
        if arguments.scenario != "reset-loop":
            cluster.trigger_checkpoint(leader, FILLER_ADDRESS)
        # Verification notices the damage by chance if it reads a table file that a compaction has deleted.
        for attempt in range(1 if arguments.control else MAX_ATTEMPT_COUNT):
            cluster.wait_until_healthy()
            cluster.trigger_checkpoint(leader, FILLER_ADDRESS)
            leader = wait_until(lambda: cluster.find_leader(0), 30, "a leader")
            failure_count = cluster.read_node_log(leader).count("is out of service")
            damage_manifest(cluster.get_data_directory(leader) / "shards", arguments.control)
            acknowledged |= cluster.deliver_emails(ADDRESS, f"late-{attempt}", 5)
            cluster.trigger_checkpoint(leader, FILLER_ADDRESS)
            if cluster.read_node_log(leader).count("is out of service") == failure_count:
                break
            log_progress(f"storage{leader} has detected the damage")
        incomplete_reads = []

        def check_inbox(event):
            missing = sorted(acknowledged - set(cluster.read_inbox(ADDRESS).values()))
            log_progress(f"{event}: leader storage{cluster.find_leader(0)}, missing {missing}; {cluster.describe_status()}")
            if missing:
                incomplete_reads.append(event)
            return missing

        check_inbox(f"storage{leader} has written a checkpoint")
        followers = sorted({1, 2, 3} - {leader})
        if arguments.scenario == "replace":
            for number in followers:
                cluster.wait_until_healthy()
                if not cluster.replace_disk(number):
                    return f"the cluster is not healthy 120 s after a disk replacement: {cluster.describe_status()}"
                time.sleep(10)
                check_inbox(f"replaced the disk of storage{number}")
        cluster.wait_until_healthy()
        cluster.stop_node(leader)
        cluster.start_node(leader)
        if not poll_until(lambda: cluster.get_readiness(leader) == 200 and cluster.is_healthy(), 60):
            return f"storage{leader} is not rebuilt 60 s after its restart: {cluster.describe_status()}"
        check_inbox(f"restarted storage{leader}")
        time.sleep(20)  # Lets the replica comparison rebuild what it can.
        missing = check_inbox("end")
        if incomplete_reads:
            return f"reads lacked acknowledged mail after {incomplete_reads}; missing at the end: {missing}"
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22800,
             lambda parser: parser.add_argument("--scenario", choices=("replace", "reset-loop"), default="replace"))
