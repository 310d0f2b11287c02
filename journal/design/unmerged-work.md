# Unmerged patches

Apply each to its base with `git apply --3way`. None has had an independent test.

| Patch | Base | State |
| --- | --- | --- |
| `ordinary-failures.patch` | 15f56b15 | No demotion, five replicas and leader zones. It also holds three changes that have since been merged. Its fault campaigns fail: on five nodes, seed 22 twice timed out in a scoped `/undo/rewind` for an unknown cause, which may exist without the patch. On three nodes, a reboot beside a dead node needs `cluster resume`. |
| `write-behind.patch` | 9391008e | Applying is 20% cheaper, but the total CPU time did not fall. Two campaigns on an overloaded machine missed their time limits. |
| `full-stop-upgrades.patch` | 074698d1 | See below. |

## `full-stop-upgrades.patch`

It deletes the code for mixed traffic with 0.1.0 and 0.2.0. A new node among such peers exits with instructions, and a cluster
below level 3 serves nothing until its level rises. It also rewrites the upgrade guide, and tests going back to 0.3.0 and each
release's log tail. It was finished too late for an independent check, and it deletes several tests and four bug scripts.

- Not done: the moves to `legacy` packages, and the level checks in the shard's leader code, the coordinator and the command line.
- Not run: most of the converted scripts. Their docstrings' version numbers were replaced mechanically.
- To try: an old peer that is paused during the 2 s check at the start; a forced recovery below level 3; a password change at level 1.
- `PicocliUpgrade` stays: a start takes 8 to 16% more CPU time without it.
