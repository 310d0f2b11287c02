# The upgrade test violated SERVICE_RESUMES on a starved machine (open, no change)

**Found by** a local run of `.ci/run` at 0572aaacb, at a load of 130 to 180 on 22 cores with 15 to 20% steal. The test had passed at 8675a44b1.

**Symptom.** `tests/fault-tests/run upgrade --from` 0.4.0 reported that `user0` "accepted no mail for PT2M". The check of the record found no lost mail and no wrong answer.

The check is stricter than its message: it fails when *one email* has no 250 after 2 minutes of retries. That email's last attempt ran from 19:39:06.6 to
19:39:09.9, so its first was shortly before 19:37:10. The driver reported it at 19:39:40, after the last node's upgrade, when every active mailbox had accepted a new email.
The last attempt ended with a closed connection, which is the documented answer to an outcome that is unknown after 2 s ([full-4](full-4-logged-write-gets-bye.md)).

**Cause.** CPU starvation, made worse by one node leading all nine shards. This is inferred from the logs and one comparison. The driver saves no record for this
violation, so the shard of `user0` and the earlier attempts are unknown.

| | Failed run | One run at 923f79905, same seed, load 20 to 40 |
| --- | --- | --- |
| From the first node's start to the first undo, with all nodes on 0.4.0 | 151 s | 15 s |
| One storage node's restart, until healthy and serving | 44 s | 4 s |
| Rolling upgrade of five nodes | 182 s | 17 s |
| Writes with an unknown outcome | 10,115 | 31 |
| Result | Violation | Passed |

Leaders already changed without a fault from 19:35:32 to 19:35:44, before any process of the new build had started.

| Time | Event |
| --- | --- |
| 19:36:38 | storage1 gets SIGTERM. storage2 leads seven shards, and all nine from 19:36:56, because storage3 counts as slow. |
| 19:37:33 | The last group makes storage1 a voter again. The cluster is healthy, so the driver kills storage2. |
| 19:37:36 | storage3, still on 0.4.0, is elected in all nine shards. |
| 19:38:02 | storage2 has started. The groups make it a voter again between 19:38:41 and 19:39:19. |
| 19:38:55 | The first leadership transfers away from storage3 begin. |
| 19:39:20 | The driver has killed storage3, after the last promotion. |

The balancer does not equalize leaders while an undo step runs, which would explain the concentration: the commit began at 19:36:37. That rule is in 0.4.0, whose build led the
coordinator until 19:38:55. `user0` is the busiest mailbox, and the senders keep up to 256 deliveries each in flight and retry after 200 ms, so a slow leader gets no relief.
This is the known behaviour [under overload](H3-undo-on-overloaded-machine.md).

| Suspicion | Finding |
| --- | --- |
| The driver stopped a node before the previous one had caught up | No. It waits for a healthy cluster, and each kill follows the previous node's last promotion. |
| storage2 crashed, since it logged no "Stopping" | No. `FaultInjector.upgradeNodes` draws SIGTERM or SIGKILL for each node. An exit by itself is a different violation. |
| There was no leader from 19:38:02 to 19:38:59 | No. A leader logs only its election. storage3 applied coordinator commands throughout, and changed or transferred six shards without a new election. Shards 0, 1 and 7 elected it again at 19:39:04 and 19:39:05, and the logs do not show when it had lost them. |
| The recovery fence of e022cbdf3 kept a replica out | No. That change concerns a restarted replica without an unfenced majority. storage1's votes elected storage3 in all nine shards at 19:37:36, and a fenced replica grants none. The passing run includes the change. |

**No change** to the product or the test. Not tried: equalizing leaders during a commit after a restart, and a run of 8675a44b1 under the same load. One passing run does not exclude a small loss of speed.
