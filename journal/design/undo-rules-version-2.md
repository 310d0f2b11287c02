# Implementing version 2 of the undo rules

Real clients showed that version 1 lost mail. Outlook deletes through `Deleted Items`, which looked like an ordinary
move. Roundcube marks a message read while deleting it, which looked like reading once mbsync had downloaded the body. And
an email filed into two folders lost both messages, or gained a third in Junk. `docs/design/undo-rules.md` has the new rules;
these are the decisions in building them.

| Question | Decision | Why not otherwise |
| --- | --- | --- |
| Where do return folders and surplus messages live? | In `ReplayMarks`, owned by the applier. | The live timeline never has either, so a field of `Message` would have changed every row and image for nothing. |
| And the gained-`\Seen` bit and the time of an undecided `\Seen`? | In the spare bits of the stored `interactionFlags`, with the time modulo 2^38 ms. | A forwarded verb is displaced live. If only replay kept them, an empty repair would differ from the live state. |
| When is an undo's version fixed? | When its replay begins, in the shard's log. | Reading the feature level at each cutover would commit something other than the preview. |
| Which version has a forwarded verb? | The one under which it ran. | The design said so only for old verbs. A new one can precede a version 1 `Cutover`, if the upgrade ends between preview and commit. For the same case, such a `Cutover` clears every return folder. |
| When are surplus messages reinstated? | After all the verb's named messages. | Otherwise a verb that names both messages of an email depends on their order. |
| What does an ignored repeat make surplus? | Its missing messages, but only beside another message of the email. | `Fetch` ignores a surplus message, so a shown email could be left with none. |
| Where is the list of changed verdicts without a change? | Nowhere: a listing replays up to the `Cutover` again, in pages. Only totals are logged. | In the diff it would grow every cutover and need staging, for a list that is rarely read. The price is that messages of a changed verdict stay tracked after the timelines agree on them. |

A `Cutover`'s list of return folders travels in its last command, at about 7 bytes per message.

## Keeping the fast path honest

Surplus messages broke the fast path's assumption that a verb depends only on the messages that it names. Each verb now
declares its inputs beside its effect (`VerbDefinition`), and `FastPath` only compares inputs. `ReplayPropertyTest` records
every access of the applier and fails on an undeclared one. Its first run found one that reading had missed: reinstating a
surplus message reads its observed folder, even if the verb then moves it away. That is safe, because a surplus message is
always tracked.

`ReplayBenchmark 10` on a busy machine, three alternating runs, last three rounds of each, in ns per verb: release 0.1.0
took 284 to 430 (median 408), and version 2 with the accounting of verdicts 380 to 468 (median 437).

## The checkers

The first two disagreements between the store and the reference model were both the model's: it left return folders out of
"displaced", and `DeleteFolder` out of the verbs that decide an opening. So was a third, after 115,000 histories: it took
an old forwarded verb for version 1 although rule 5 had already returned its message to the observed folder, where nothing
in the record shows the forwarding.

The product and the model of the new rules have one
author, so a misreading of the design could be in both; the examples, whose results came with the design, guard against that.

The fault suite used to delete misfiled mail after a move because no undo could then bring it back. Now one can. Dropping
those deletions would have shrunk the workload, so `ProtectedDeletion` models them from the intervals in the record.
