# Clusters of 0.3.0 and earlier upgrade by a full stop

Serving beside these releases needed a second behaviour in IMAP, SMTP, the admin API and the election, and five bugs
remained in which only their code took part: rebuild-2, W9, B3, upgrade-2 and upgrade-7. Release 0.5.0 serves at levels 4 and 5 only.

**Cost:** a cluster of 0.3.0 or earlier stops for a restart, or upgrades twice. Its operator needs the old command line until then.

## Enforcing it

| Option | Result |
| --- | --- |
| Refuse old peers in the transport only | The node opens its log first, which 0.2.0 cannot read after a crash, and then waits with only a warning. Kept as the second check. |
| Query the peers before opening any data (`UpgradePathCheck`) | Chosen. A storage node whose stored level is 4 or more skips it. A front-end stops at the first answer with such a level. |
| Refuse requests below level 4 in the shard | Rejected: the shard's tests build old histories through its request path. |
| Omit the shards from the shard map below level 4 | Chosen: one function covers front-ends, the admin API and the coordinator's tasks. The map keeps its level, with which leaders stamp their own entries. |

## What stays

- Level checks before a leader's own commands (checksums, gaps, hash wrapping, catch-up), which can run before the rise.
- A shard reports login epoch 0 until it has logged an entry above level 1, whatever the cluster's level. Sending that back
  would disable revocation, so `Login` reads it as the initial epoch.
- A leader still confirms its quorum before it answers an emptied voter's probe. It was added for 0.2.0, but nothing shows
  that the present fence is safe without it.

## What failed

The first test of a full stop with an absent node timed out: the recovery fence waits for every voter, so no coordinator
raised the level. The test and the guide now run `cluster resume`.

## Changed tests

Deleted with the code that they tested:

- `MixedReleaseIT`'s two cases for open undos of 0.1.0 and 0.3.0, and the rolling cases of `UpgradeIT` and `MixedReleaseIT` for 0.1.0 to 0.3.0.
  `UpgradeIT.dataOfKilledNodesOpensWholeAndItsHistoryCanBeUndone` checks the refusal for each of them instead.
- Three `AtomicCopyTest` cases and one each of `StaleSessionTest` and `PagedWriteTest` below level 4, `RecoveryTest.shardSurvivorOfAnEarlierReleaseIsRefused`,
  `DecodingVersionTest.regexNeedsLevel3`, the `MultipleFaultTest` cases with emptied peers of 0.2.0, and `LoginTest`'s for sessions without an epoch.
- The scripts `upgrade_drops_single_uid_deletion`, `rehash_ends_session_from_upgrade`, `upgrade_repair_activates_new_extension` and
  `upgrade_accepts_regex_that_hangs_old_nodes`. `operator/rolling_upgrade_of_old_cluster_is_refused` shows that their mixed clusters cannot arise.

The other scripts of mixed clusters now start from 0.4.0, and those of old data upgrade by a full stop.
A second reader (a model) found that three of them had so lost a trigger that a full stop still has. `recovery/forced_recovery_after_full_stop_reuses_uids` and
`operator/full_stop_commits_replay_of_old_release` cover two. A replica that a recovery by 0.2.0 has moved was only checked once by hand, and kept its mail.

Not fixed: `cluster restart` of a local 0.3.0 cluster with one storage node probably waits in vain for its locked-out front-end. `cluster down` and `cluster up` finish that upgrade.
