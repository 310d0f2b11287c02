# A recovered shard depended on one copy (discard-2)

**How it showed.** `survivor_loss_after_discard_loses_shard.py` stalls the copy after a discard, and kills the survivor. Both other
replicas had erased their data, so an email that all three had held was gone. The survivor also acknowledged new mail alone.

| Option | Verdict |
| --- | --- |
| The last discard waits for a second voter | Chosen. The replica polls the leader itself, because a copy outlasts the admin request. |
| Only that | Not enough: if one replica returns, it is both the last and the only candidate for the second copy, and would wait for ever. |
| That replica writes all its mail to Maildirs | Rejected: it unpacks a whole shard while writes are deferred, and an import would return deleted mail. |
| That replica keeps a checkpoint | Chosen. It is hard links, and a forced recovery can start from it. The node needs room for both histories, so it is used only when no other replica can wait. |
| Log the deferral of writes in the shard | Rejected: it needs a feature level, and only the survivor can lead anyway. A file in its data directory records it. |
| Defer whenever a recovered group has one voter | Rejected: a one-node cluster that was once salvaged would defer mail while it grows. |
| The coordinator defers too | Rejected: `cluster add-node` may be what the second copy needs. |

`--accept-single-copy` only ends the deferral. The order of the discards costs no availability, so nothing turns it off.

**Tests.** The script, also with `--one-replica`; four tests in `ConflictingHistoryTest`; `RecoveryIT.survivorServesReadsAndDefersWritesUntilItHasASecondReplica`.
