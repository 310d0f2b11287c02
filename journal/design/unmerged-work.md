# A patch that waits for a tester

It applies to 074698d1 with `git apply --3way`.

## `full-stop-upgrades.patch`

It deletes the code for mixed traffic with 0.1.0 and 0.2.0. A new node among such peers exits with instructions, and a cluster
below level 3 serves nothing until its level rises. It also rewrites the upgrade guide, and tests going back to 0.3.0 and each
release's log tail. It was finished too late for an independent check, and it deletes several tests and four bug scripts.

- Not done: the moves to `legacy` packages, and the level checks in the shard's leader code, the coordinator and the command line.
- Not run: most of the converted scripts. Their docstrings' version numbers were replaced mechanically.
- To try: an old peer that is paused during the 2 s check at the start; a forced recovery below level 3; a password change at level 1.
- `PicocliUpgrade` stays: a start takes 8 to 16% more CPU time without it.
