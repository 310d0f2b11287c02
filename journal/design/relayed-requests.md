# Requests go through another node when a link fails

**Problem.** A front-end that could not reach one storage node failed a third of the mailboxes for as long as the link was down. The
node's followers still heard it, so no election came, and `cluster status` said healthy.

| Option | Verdict |
| --- | --- |
| Fail the front-end's `/readyz` | Ends every session on it, and does nothing if all front-ends have lost the link. |
| Move the leaderships | Two front-ends with different cut links have no common choice, and each move restarts an undo's replay. |
| Every follower forwards | Each election would double the traffic of the slowest moment, and two stale hints make a loop. |
| The caller chooses a relay per node | Chosen. It also covers `IDLE`, and the coordinator's and the admin API's calls to shards. |

A route that has waited for 200 ms pings its leader. After 400 ms without an answer it pings again, directly and through four other
nodes at once. Only a relayed answer without a direct one selects a relay: a leader that was merely paused answers both. So the
switch takes about 1 s. The transport's own timeout was too late, since a connection that must first be opened fails only after 2 s.
Pending calls are sent again, which their request ids make safe. A relay calls directly, so there is at most one extra hop.

**Limit**, [until 0.5.0](../bugs/quorum-5-quorum-9-cut-links.md). Heartbeats are not relayed. A front-end that cannot reach the coordinator's leader still reports to the other replicas, but
learns neither that it is slow nor that an undo is active, so it does not defer large mail during one.
