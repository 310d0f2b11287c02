# Wrong clocks stamped mail (W4, W10)

**Found** as documented limits of release 0.2.0. An independent tester (a model), area recovery, wrote `wrong_clocks_stamp_mail.py`.

## W4: two nodes that disagree (fixed)

**How it showed.** After a full stop, two nodes started with clocks a day apart. After 15 s mail flowed, and each leader stamped it with its own
time, for good.

**Cause.** The wait for a third clock had a timeout, and covered only the start of the replicas.

**Fix.** A node proposes no entry until a majority of the clocks has confirmed its time (`StorageAgent.findStampRefusal`), and
`cluster status` names the dispute. Until then it samples all storage nodes, because the usual seven may be down. The only voter of a group may
stamp while no other clock contradicts it; otherwise the survivor of a forced recovery could never serve.

**Cost.** Mail is deferred, and a first `FETCH` of a message fails, until a third node starts or a clock is corrected.

**Test.** `ClockDisputeTest`. It failed with the refusal disabled. The script exits with 0.

## W10: most clocks are wrong alike (no fix is possible)

A node observes its monotonic clock, the system clocks and the stamps on its disk. Each of these pairs of runs gives it the same observations,
but needs opposite decisions:

| Observation | Run in which following the clocks is right | Run in which it is wrong |
| --- | --- | --- |
| After a restart, all clocks are a day beyond the last stamp | The cluster was off for a day | The clocks were set a day ahead |
| Most clocks step forward while the nodes run | They were behind, and NTP has corrected them | They were right |
| Nothing changes | The clocks are right | They have always been wrong |

So any rule that stamps correctly in one column stamps wrongly in the other, unless it stamps nothing. Deferring mail until an operator confirms the
time would stop mail after every outage and every NTP step, and still miss the third row. A front-end's clock is no witness: if it could stop
mail, one wrong clock would change a result. A later correction of the stamps is no fix either, because IMAP clients cache `INTERNALDATE` as
immutable. `wrong_clocks_stamp_mail.py --scenario majority` is the first row, and stays an expected failure.
