# Unmerged patches

Apply each to its base with `git apply --3way`. None has had an independent test.

| Patch | Base | State |
| --- | --- | --- |
| `ordinary-failures.patch` | 15f56b15 | No demotion, five replicas and leader zones. It also holds three changes that have since been merged. Its fault campaigns fail: on five nodes, seed 22 twice timed out in a scoped `/undo/rewind` for an unknown cause, which may exist without the patch. On three nodes, a reboot beside a dead node needs `cluster resume`. |
| `write-behind.patch` | 9391008e | Applying is 20% cheaper, but the total CPU time did not fall. Two campaigns on an overloaded machine missed their time limits. |
