# census-2: a delivery during an undo took two deadlines

**Found by** an independent tester (a model): `campaign --seed 9101 --storage-nodes 5 --partial-commits` on 7 cores acknowledged six deliveries
after 2.3 to 2.8 s in a commit without a fault (P6). The logs showed no election or warning.

**Cause,** found by reading and not by a trace. No single request is answered after 2 s. The campaign's mail has a Message-ID and no `Received` field, so
its transaction takes two writes in turn, the delivery and its completion, and each had 2 s. That probably also explains the acknowledgements after up to
3.4 s in the overloaded runs of 0.4.0. Why each write took over a second in that commit is not established; the cores were few.

**Fix.** During an undo, such an email gets its 250 when the delivery's 2 s end, and the completion continues for up to 2 minutes. The email is durable by then.

**Cost.** If that completion fails too, the same bytes stay a repeat for 7 days instead of an hour, as for mail with a `Received` field.

**Rejected:** closing the connection at the deadline. Senders without a `Received` field are mostly scripts, which would report stored mail as failed.

**Not covered.** Mail with neither field keeps its exemption, because its completion decides whether it has a copy of its own. A transaction with more
recipients than fit in flight (128) gives each batch 2 s.

**Test:** `DeliveryFailureTest.slowCompletionDuringAnUndoContinuesAfterTheReply`.
