# Backup format 2: safe against late requests

**Problem.** A store can apply a request long after the client has given up, and a deposed leader can resume at any line. Format 1 overwrote one object
per run, and reused any listed block. Each lost a backup that `backup create` had confirmed. [The design page](../../docs/design/backup.md) has the rules.

| Decision | Alternative | Why |
| --- | --- | --- |
| Versions named by term and sequence | `If-Match` | A directory has no conditional write, and not every S3 server has. |
| One old version per power of two | Only the latest two | `rsync` reads a name long after its listing, so a copy would lack the run. A month leaves about 20. |
| The successor adopts manifests that no version names. | It writes a fence, and reads again. | A late version can be confirmed between that read and the next write. The quorum check after a manifest closes the window with no request to the store. |
| Blocks carry the number of the checkpoint. | The leader's term | A first upload of terabytes must outlast failures and changes of leader, so all attempts at one checkpoint share their names. |
| Expiry is one id in the current run. | Rewriting the earlier runs | That write could hide a late version, and a full store refuses it. |
| Only the log's thread writes versions. | Each task writes its change. | A leader's first version then always has more than any late one of its predecessor. |
| Below level 5: the old names, and no deletions | Both formats at once | Release 0.4.0 reads every name in `runs/` as a run, and reuses blocks that no manifest names. |

`cluster` is still overwritten, when the nodes or the level change. A late write cannot change the number of shards, and the leader corrects it.

## The seeded test

`UnreliableStoreTest` runs the three tasks of several leaders on one thread. A task pauses at a request by running other steps inside it, so its
pauses nest, and some interleavings cannot occur. With one rule removed at a time, its 12 seeds gave:

| Removed | Failing seeds |
| --- | --- |
| The version follows its log. | 12 |
| Only manifests of an unfinished generation are adopted. | 2 |
| Manifests are adopted. | 1 |
| Only the latest checkpoint's blocks are reused. | 1 |
| The pruner asks a quorum. | 1 |
| A quorum check follows the manifest; blocks of an unfinished generation stay. | 0, so `PrunerTest` has a case for each. |

Two of 100 seeds found a real bug. A new leader resumed the highest retention clock of any run, which could be a deposed leader's, so instants
expired early by the time in which the later leaders' clocks had stood still. It now takes the clock of the highest term. Both seeds stay in the test.

## Why the fault tests missed `backup-complete-before-upload`

The bug claims an instant one upload too early, so it hides at most the last 3 s. The drill required only the writes from before the start of
`backup create`. That is the command's own start, 1 s of clock skew and up to 3 s before the instant that confirms it, so the hidden writes were
hardly ever required. The drill now also restores `--at` the end that a copy's status claims. With the bug, the four earlier kinds of restore
passed again, and the first of the new kind violated five promises.
