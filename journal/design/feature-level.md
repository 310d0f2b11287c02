# Raising the feature level

## Problem

Reading release 0.1.0 showed that its documented rolling upgrade would diverge silently. A command of an unknown kind
parsed as the empty barrier command and succeeded, unknown fields were skipped, and each replica rendered follow-up
notices itself. That release cannot be changed, so it must never receive a record that it does not know.

## When the level rises

| Option | Verdict |
| --- | --- |
| An operator's command | Rejected: it is forgotten, and new undos wait for it. |
| One step, once all heartbeats are new | Rejected: a node can be downgraded after its last heartbeat. A replica that holds new entries but has not yet heard of the rise could then lead and send them to it. |
| Store each node's version in the topology, and refuse old peers when all are new | Rejected: a node that was stopped for a downgrade still counts as new, and is locked out of a cluster that never rose. |
| Two steps: refuse old peers, then rise when every node has reported that topology | Chosen. The first step is withdrawn if a node falls silent. |

A downgraded coordinator replica can still receive the first step. It is therefore logged as `bootstrap`, which 0.1.0
knows: it stores the topology with its unknown field, and its epoch check makes the step a compare-and-set.

The handshake needed no new frame, because 0.1.0 ignores the method id of HELLO and CHALLENGE. The level is checked per
request, since connections outlive the rise.

Two holes remained in the first design:

- The topology reaches nodes up to a heartbeat apart, so a shard could start a new undo's commit at level 1 and finish it
  at level 2. Refusing such requests would have worked. Instead each request carries its sender's level, which the leader
  adopts: the rise is a committed fact, whoever tells of it.
- After a downgrade of all nodes, 0.1.0 would apply unflushed level-2 entries, with no peer to refuse it. It reads the
  topology file before it starts a replica, so that file now begins with a byte that it cannot parse.

## Unknown records

Checking only the command's kind misses a new field that changes an effect. `LogRecords` walks the whole message by
reflection, over message and enum fields only. On `random-undos-2.log.gz` (566 commands; thread CPU time on a busy
machine, four rounds after two of warm-up), parsing took 0.5 to 0.7 µs per command, and 1.4 to 1.9 µs with the check.
Generated code per message type would avoid the reflection; it was not tried.

Halting makes any request with an unknown field a way to stop all three replicas, because the log embeds requests. The
leader therefore runs the same check before it proposes.

## Fault tests

The first campaign from release 0.1.0 upgraded during a replay, and reported violations of seven checks. That undo rightly
used version 1 of the rules, while the checkers model version 2: they expected moved and deleted mail to return, and took
its absence as proof of the next cutover. `fault-tests/run upgrade` therefore finishes the upgrade before its first replay.

## Proving that level 1 is unchanged

Level checks are spread over many commands, and a review would miss one. A copy of a2d0826 was patched to write out each
state machine's entries and final rows while its own tests ran. All 665 logs, 590 of them from the property test, gave
identical rows on the new code. Twelve logs, most of them picked by a greedy cover of protobuf field paths, are the input
of `ReleasedLogTest`.

One of the twelve was recorded for the follow-up notice, with subjects in many encodings. Its first version passed and
proved nothing: the undo had changed no message, so there was no notice. Letting the leader render every notice would
remove the dependence on the text, but the notice would then arrive after the command's reply, and level 1 would still
need the old text.
