# When a replica may discard its data

**Problem.** In 0.1.0 a replica with a damaged checkpoint erased itself once any peer with a non-empty log was running. With
C demoted, A damaged and B empty, that peer was C: 50 acknowledged emails vanished and the status was healthy.

| Option | Outcome |
| --- | --- |
| Compare the positions in incoming probes | Rejected on paper. A delayed probe lets two damaged replicas each trust the other, and a peer's damage may be undetected. |
| Download first, then swap | Rejected. It needs space for two copies, and SOFAJRaft cannot start on the damaged one. |
| Ask after leaving service; the peer verifies its files before it answers | Chosen. It costs one more read of the shard per repair. |

The peer can still lose its disk after the proof. So the discarded position is stored, and raises every fence's log floor.

**Model check**, with two terms, a demotion and two faults:

| Rule | States visited | Result |
| --- | --- | --- |
| Complete | 834,028 | safe |
| Discard for any peer with data | 215,885 | the last copy of a committed entry is discarded |
| Forget the discarded position | 568,993 | a leader lacks a committed entry |
| `cluster resume`, one restart | 178,155 | safe |
| `cluster resume`, two restarts | 2,698,083 | safe |

These counts precede the restriction to voters below, and the two violations are from a model that also had `cluster resume`.
With the complete rule, that combined model did not finish in three minutes, so damage and resuming are checked apart.

**What was wrong at first.**

- The first model demoted in one step, and found a leader that lacked a committed entry. With the joint configuration that
  the library really uses, the violation is gone. The likely cause is that an emptied replica followed an uncommitted
  configuration and did not ask the demoted voter. The fence therefore depends on joint consensus.
- Any running replica could give the proof. In the first `DAMAGE_WITH_DEMOTION` campaign, both voters of a shard discarded
  their data for a learner that had just caught up. It could not campaign, so the shard stayed down. Only voters count now.
- A replica that starts empty and is interrupted while catching up has a short log and no `rolled-back` marker, and would
  have counted for `cluster resume`. Hence the `started-empty` marker.

**The price.** After a restart, nobody knows which entries were committed. A damaged replica that is one uncommitted entry
ahead therefore waits for an operator, where 0.1.0 repaired it unasked.

**Salvage.** RocksDB's iterator stops at damage and does not name the key. Searching the key space for the first seek that
succeeds loses one blob or one block. Lost content gets a placeholder, because a missing row would fail every `FETCH 1:*`.

**Hung syncs.** A hand-over was the obvious answer, but the old leader must sync the new term while it holds the library's
lock. It leaves service instead, which needs no disk, and only if its peers report timely syncs: when all disks pause
together, an election would add to the outage.
