# quorum-5, quorum-9, relay-heartbeat and full-5: one cut link misleads the cluster

**Found** by independent testers (models). relay-heartbeat was a limit of [the relay](../design/relayed-requests.md).

| Id | How it showed |
| --- | --- |
| quorum-5 | A node that could not reach the coordinator's leader was declared dead, and its shards were never rebuilt. |
| quorum-9 | A follower without a link to its leader called the serving shard unavailable, and planned a lossy recovery. |
| relay-heartbeat | A front-end without a link to the coordinator's leader never learned of an undo. |
| quorum-2 | A front-end whose link dropped only large packets got no relay, because its pings were small. |
| full-5 | A slow node kept its first reason for 15 minutes. |

**Cause.** Only requests to shards were relayed, and only front-ends reported a failed link.

**Fix.** Heartbeats, status requests and the coordinator's requests are idempotent, so they use the same relay, and a slow call is repeated on the
new path within its own timeout. Storage nodes test one peer's link every 0.5 s, and report a link that has failed for 3 s. The direct ping has
10 KB and its own connection: on that of the heartbeats, one lost packet would block them all. Each outlier updates a slow node's reason.

The write-up had the coordinator's followers forward heartbeats, and replicas report their leader. That is two mechanisms, and a survey would
still call the node down.

**Cost.** Two pings of 10 KB per second and storage node, and one more connection to each peer.

**What remains.** Raft's messages are not relayed. A replica that its leader cannot reach does not catch up, and a new replica's fence waits for
a voter that it cannot reach. The status names the link.

**Tests.** `RelayTest`; `history/cut_link_reports_serving_shards_as_stopped.py`, `history/link_to_coordinator_leader_stops_rebuilds.py` and
`history/frontend_that_drops_large_packets_gets_no_relay.py`.
