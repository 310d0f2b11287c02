# copy-1 and copy-2: the inode record at a node's start

**Found** by an independent tester (a model), by reading [the change](snapshot-1-L3-L4-further-evidence-of-a-restore.md) and then on real processes.

**copy-1.** The `copied` markers were written after the log had opened, which also writes a new runtime record. If the process ended in
between, the next one found the log current, and a restored node served without an acknowledged email. The runtime record now
reports every verdict before it replaces its evidence, as it did for `RESTORED`. Marking before the open and unmarking after a
`CURRENT` verdict was rejected: the second start would have removed the first one's markers.
`failed_start_hides_copied_disk.py` failed before.

**copy-2.** The first start after an upgrade writes `log/inode`, so on a full disk the node exited, where 0.3.0 stayed up and reported
the disk. It now starts without the record. An outdated record is deleted, or a moved directory would count as a copy after the
next reboot. `RestoredDiskTest.nodeStartsWithoutSpaceForTheInodeRecord` failed before.

**Tests that the changes had weakened.**

| Test | Weakness | Repair |
| --- | --- | --- |
| The scripts of L3, L4 and replication-1 | The changed inode hid whether the runtime record or a peer recognizes the restore. | Those scenarios restore at block level. |
| `delayed_discard_erases_last_replicas.py` | The waiting replica keeps the email even if the other erases itself. | Both must keep their history. |
| `wrong_clocks_stamp_mail.py --scenario majority` | It passed if no email was accepted. | At least one must be. |
| The fault campaign | It no longer ran `cluster force-recover`. | `FORCED_RECOVERY` is back. UIDVALIDITY may rise once in each run of the command. |

`paused_survivor_erases_lost_mail.py` needs the resumed leader to log a queued write before it steps down. Dropping its peers' requests was not
enough: the set-up succeeded in 2 of 6 runs. Sending the writes after the pause failed in both runs. JRaft's own timer measures elapsed time,
and fires within milliseconds of the resume. The script now also keeps that one thread stopped until a write is logged.
