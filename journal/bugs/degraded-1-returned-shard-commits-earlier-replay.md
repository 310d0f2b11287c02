# A returned shard committed its earlier replay

**Found by** an independent tester (a model), from the code, and reproduced on five nodes.

**How it showed.** A repair was replayed, and a second faulty filter discarded more mail. With one shard stopped, the operator set the same
script again, to cover that filter, and replayed with `--allow-unavailable`. The shard returned, and the undo ended as `committed`.
That shard's mailboxes lacked the second filter's mail. Before the commit, `undo report --mailbox` showed the earlier replay for them.

**Cause.** A shard refused a commit only if its replayed repair differed from the directive's. The comparison leaves out the last
replaced filter version, which is fixed at the replay. Without `--allow-unavailable`, every shard has the last replay.

**Fix.** Such a commit names the last replay's sequence, and a shard whose replay began earlier refuses it and replays first.
The report of a mailbox on an omitted shard is refused. Comparing the filter version instead would not cover the rules version.

**Test.** `tests/bug-tests/recovery/returned_shard_commits_earlier_replay.py`.
