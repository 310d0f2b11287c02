# Who resolves UIDs, and who finds the leader

## Requests, not verbs, cross the network

The initial design has the front-end turn a command into a verb with stable message ids. That needs a UID-to-id map in
every session, which rules out 32 KiB per idle connection on a large folder. It also leaves a gap between the lookup and
the effect, in which a cutover can move the message; the verb's observed folder would then be a guess, and forwarded UIDs
would need a second mechanism on the shard anyway.

So a front-end sends a folder id and UIDs, and the shard resolves them when the entry applies. The history holds the
resolved verb, as the rules require. The price is that followers repeat the lookup, which was 7% of a node's CPU time
while loading history; they would have had to read the same rows to apply the verb.

A Raft entry carries many requests, so a *position* is a counter of verbs and not the Raft index.

## Large commands are paged

The initial design stages every large verb and publishes it atomically. Only cutovers do that. `STORE`, `COPY`, `MOVE`
and `EXPUNGE` over thousands of messages become several verbs, so no command occupies the apply thread for long. A failure
after the first page closes the connection, since `NO` must mean that nothing was applied.

## One probe per shard instead of retries per request

If each request looks for the leader itself, a frozen leader costs each of them a timeout, and an outage multiplies the
traffic. `ShardRoute` parks the requests, asks every replica one small question, and resends them to the replica that a
quorum confirms. An attempt on the old leader stays open, which is safe because of the request id.

## Directives instead of events

The coordinator tells a shard which step it must be in, and repeats that until the shard reports it done. There is no
acknowledgement to lose and no order to keep, beyond one sequence number.

- Replay logs only its final totals, where the initial design logs progress. A new leader needs the replays for its commit
  anyway, so starting again wastes nothing.
- Every mailbox in scope gets its own `Cutover`, where the initial design lets unchanged ones share a record. It costs two
  rows, and spares replay a special case in rule 6 and in the end of a repair's range.
- A later `filter set` ends a repair's range by filter *version*, not by position. The position is unknown until the
  activation reaches the shard, and mailboxes cut over before and after that moment would have got different ranges.
