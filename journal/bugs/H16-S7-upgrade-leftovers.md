# A dead node blocked an upgrade, and a revoked session ran on during one (H16, S7)

**Found by** a model that read the project's records.

## H16

**How it showed.** One front-end of 0.1.0 stopped for good. With all other nodes upgraded, every undo was refused until `cluster remove-node`.

**Cause.** The level rose only when every node in the topology had reported the new release.

**Fix.** The coordinator does not wait for a front-end that has been silent for 10 s, or a storage node for a minute, if every group has a majority
without it. The first step of the rise already makes all nodes refuse an older peer, so such a node receives no new record until it is upgraded.
A large cutover at level 1 still waits for the rise, which no dead node delays any more.

**A regression (gaps-8).** An independent tester (a model), area gaps, found that such a storage node counted as another installation's when it returned on the
new release: the installation id had been assigned without it. The id now waits for every storage node, although the level does not.
`node_absent_during_upgrade_is_foreign.py` exited with 1 for the tester, and exits with 0 now. `CoordinatorTest.installationIdWaitsForAStorageNodeThatMissedTheUpgrade` failed with the fix disabled.

**Cost.** A node that is down at the end of an upgrade cannot return on the old release. Until it returns or is removed, the cluster has no
installation id, as under 0.2.0.

**Tests.** `UpgradePlannerTest.absentFrontendIsNotAwaited` and `absentStorageNodeIsAwaitedOnlyIfAGroupNeedsIt`. Both failed without the fix.
`dead_frontend_blocks_upgrade.py` exits with 0.

## S7

**The password change (fixed).** At feature level 1 the front-end compares the hash before each command, and ran the command if the shard took over
200 ms. It now waits for the answer, and refuses the command as retryable without one. `LoginTest.slowShardDoesNotLetARevokedSessionRunACommand`
failed without the fix. It was not run on a cluster.

**Accounts from `nologin` lines (no fix is possible).** Release 0.1.0 dropped those fields when it read the passwd file, so the account's row and the
log are byte for byte those of an unrestricted line. Only the operator's file has the difference, and `mailbox create --passwd-file` on it now
refuses such lines. So it is a limit, and no known issue. `passwd_file_names_nologin_account.py` checks that remedy.
