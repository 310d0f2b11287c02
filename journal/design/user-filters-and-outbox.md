# Users' scripts in replay, and an outbox that sends once

A forward leaves the system, so no replay can take it back, and a failover or a revert must not repeat it.
The options below were compared by reasoning. None was measured.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When is an attempt logged? | A claim just before the final dot | Only the result: a deposed leader would send too, and a cutover could report mail in flight as withdrawn. A claim before connecting: a relay that is down for days would cost log entries for each retry. |
| When does a claim end? | After a leader has seen it unchanged for 15 s | A logged deadline: it depends on clocks, and has passed after a long election, just when the old leader's report arrives. |
| How does a refused forward reach INBOX? | As a repeat of its delivery | A new verb: a repeat already has an effect exactly on the timelines that kept no copy. |
| Where are aliases checked for a vacation reply? | Before sending | In the delivery: other shards store them, so their outage would defer mail. |
| Where does `reject_delay` apply? | Before sending | In the entry: a changed setting would not reach waiting rejections. |
| What does `--user-filter` do to the scripts? | Adds one and activates it | Overwriting the active one: that loses the user's later edits. |
| Who writes a cutover's script and outbox rows? | The apply thread | The worker, as staged rows: they hold the Cutover's position, and the queue belongs to the shard. The price is a limit of 10,000 changes per cutover. |

A forward without a copy counts as a discard, so a sender's repeat runs the script again. The entry therefore outlasts the duplicate window.

Every delivery now opens a view on the leader, to read the mailbox's head. That cost, and the cost of compiling scripts that miss the cache, remain to be measured.
