# H11: attempts at the readable uncommitted entry and the doubly damaged checkpoint (open)

## The uncommitted entry

After a reboot of all nodes, only a damaged log has the last entry, and every fence waits for it. [No fix exists](H11-failed-log-sync.md) if that entry is damaged too.

**Attempt.** [copy-lost-commands.patch](../patches/copy-lost-commands.patch) keeps the readable commands behind the damage in memory, and sends them in the answer to a probe.
A fenced peer appends them if no voter has seen a later term, which equals a delayed message of the old leader. `damaged_log_with_uncommitted_entry_stops_shard.py` exited with 0 in its one run.

**What stopped it.** By reading, the wait stays in most variants of the case:

- The damaged node restarts before its peers have answered. The commands are then only in `*.damaged` files.
- A command exceeds 16 KiB, as many deliveries do, or there are over 64. Probes share the heartbeats' connection, so more needs a transfer of its own.
- The entry is a change of configuration, or the first of its term.

It also adds a second way into the log, beside the checks of `InboundMessages`, which neither `RaftModel` nor a campaign has seen. That is too much risk for a wait that `cluster resume` ends without a loss.

## The doubly damaged checkpoint

The only copy has lost both RocksDB's `MANIFEST` and a table's metadata, so the table's family and key range are unknown.

**Attempt.** [omit-unreadable-table.patch](../patches/omit-unreadable-table.patch) leaves that table out of the rebuilt `MANIFEST`. The salvage then succeeds, with wrong rows: in the patch's
test, an overwritten value and a deleted row return. With an intact `MANIFEST` the same test passes, because the salvage drops the table's key range.

**No fix exists for an emptied table.** The remaining files can be the same whether it deleted a given row or did not mention it. So every row of an older table may be outdated, and a salvage would
mix rows of different times, or drop them all. A table whose data blocks are readable could be parsed without its metadata; that was not tried. The remedy is another replica or `backup restore`.

**Test.** `recovery/unopenable_database_fails_recovery.py --scenario both`, an expected failure.
