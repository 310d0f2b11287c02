# A store that looked empty lost its history

**Problem.** With a `file://` store moved away for 25 s, as by an unmounted file system, `backup status` afterwards began at its return, and
`--at` an earlier instant was refused. After a store was emptied, `backup create` succeeded while `backup verify` named missing objects.

**Cause.** The leader trusted the run in its memory. It wrote that run to whatever the store had become, dropped the checkpoints that it
could not list, and later wrote the result over the real run. Pruning then deleted the checkpoints that no run named.

| Option | Result |
| --- | --- |
| Never drop checkpoints from a run | An emptied store would claim its range for ever. |
| Read the run at the start of each cycle | A mount that changes during a long upload is missed. |
| **Read the run just before each write of it** | Chosen. One more GET per group and 3 s. A mismatch, even one from a deposed leader's late write, continues from the store. |

Run ids now start from the time, so that a run begun in an unmounted directory sorts after the real ones. `GroupUploaderTest` has both cases.

**Second cause.** An unmounted directory could not be told from a new one, so the coordinator's leader wrote to its own disk, and `backup create` succeeded.

| Option | Result |
| --- | --- |
| A replicated "initialized" flag | A store that the operator has replaced would be accepted again. |
| A store id in the `cluster` object | Two leaders can commit one id and leave the other in the store. |
| **A marker object named by a random id, which the topology holds** | Chosen. The topology also survives a forced recovery. `backup init` replaces the id. |

Only the marker's write creates the installation's directory, so an unmount during an upload fails it. `ClusterBackupIT` has the case.
The first store is trusted: nothing can show that it was meant to be a mount.
