# Unmerged patches

Apply each to its base with `git apply --3way`. None has had an independent test.

| Patch | Base | State |
| --- | --- | --- |
| `rescore.patch` | a3931e81 | Works, and misses both targets. Not run: `RescanIT`, fault and upgrade tests. The Lua module needs splitting. |
| `concurrent-undos.patch` | 160d2672 | One script passed; no Java test ran. Rescan commands must set `slot`. No degraded or staged commit. Try a forced recovery with several open undos. |
| `serving-benchmark.patch` | 20a6c1a8 | Its tests pass; not linted. Baseline: 0.82 cores per node, of which RPC takes 25%, applying 24%, the request pool 21% and the log 14%. |
| `ordinary-failures.patch` | e411f592 | Work in progress; assume that it is untested. |
| `body-signatures.patch` | a3931e81 | Work in progress; assume that it is untested. |
| `replay-speed.patch` | a3931e81 | Work in progress; assume that it is untested. |
| `commit-speed.patch` | 20a6c1a8 | Work in progress; assume that it is untested. |
| `outbox-follow-up.patch` | a3931e81 | Work in progress; assume that it is untested. |
| `full-stop-upgrades.patch` | 074698d1 | See below. |

## `full-stop-upgrades.patch`

It deletes the code for mixed traffic with 0.1.0 and 0.2.0. A new node among such peers exits with instructions, and a cluster
below level 3 serves nothing until its level rises. It also rewrites the upgrade guide, and tests going back to 0.3.0 and each
release's log tail. It was finished too late for an independent check, and it deletes several tests and four bug scripts.

- Not done: the moves to `legacy` packages, and the level checks in the shard's leader code, the coordinator and the command line.
- Not run: most of the converted scripts. Their docstrings' version numbers were replaced mechanically.
- To try: an old peer that is paused during the 2 s check at the start; a forced recovery below level 3; a password change at level 1.
- `PicocliUpgrade` stays: a start takes 8 to 16% more CPU time without it.
