# shared-damage and record-2: one damaged email stops its shard

**Found** by [a fault campaign](shared-damage.md). An independent tester (a model) found record-2.

**How it showed.** One body that failed its checksum on all replicas took each out of service, until a lossy forced recovery. So did one damaged
copy, if a peer took a second to answer. A salvage listed only the first recipient of a shared upload as lost (record-2).

**Cause.** A repair had two results, and every failure meant "rebuild the replica".

**Fix.** A peer now answers *intact*, *damaged*, *absent* or *unknown*, and silence is none of these. `DamagedValues` retries while the replica
serves. The leader logs a placeholder only if no replica has the value, by [these rules](../../docs/design/storage.md#damaged-values).

- A peer that is being rebuilt has an empty database, although its checkpoint may be intact. So only one that has applied its whole log says *absent*.
- A peer says *damaged* only if its checkpoint has the same damage. Otherwise its own rebuild recovers the value, and it then supplies the others.
- The command names the emails, so it reads no value and scans nothing on the apply thread.
- A checkpoint with such a value passes verification, unless a log entry has read that value. Its replay would fail for ever, and the
  forced recovery needs a replica that is out of service.

**Cost.** A new command at feature level 5. An email stays unreadable while a replica that may have it is down. An undo that meets a damaged
value still restarts that replica. The placeholder is not fetched from the backup.

**Tests.** Two cases in `ReplicatedShardTest` and one each in `ScrubberTest` and `PackedEmailTest`; `recovery/body_damaged_on_all_replicas_stops_shard.py` and
`history/record_salvage_omits_other_recipients.py`.
