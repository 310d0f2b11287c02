# Four results of the rules that had become limits (keeps-less, first-home, lost-intent, undo-order)

**Found by** the project's own models; an independent tester (a model) reproduced each on a cluster.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| keeps-less | Delivered to INBOX and Work, repaired to INBOX, deleted unopened, repaired to Work: no message. | The Work message stood in for the deleted one. | Rule 12 saves a message that an earlier cutover removed, and a deletion in INBOX does not drop that image. Opening or filing it does. |
| first-home | A cancellation returned a guarded email to INBOX instead of the folder that the cancelled client took it from. | A guard has one home. | Rule 12 saves the image. |
| lost-intent | A user's move of a cancelled copy lost the original's flag. | Rule 5 reinstated without flags. | It keeps the flags that the live message shares with an equal one on this timeline, so a cancelled `STORE` stays cancelled. |
| undo-order | One order of two undos left a copy in Trash. | Rule 11 sent the newest excess message to its live folder, although another had no live message. | Unmatched messages go first. |

**Rejected.** Replacing the guard's home at a cancelled verb: `deliver Junk; move Junk Work; repair INBOX; X move Work Trash; cancel; delete Work`
would then lose an unopened, misfiled email.

**What remains.** The other four histories in which 0.4.0 keeps less than 0.3.0 stay: the user opened the email, deleted it in INBOX, or has both
editions. `check_clients.py` still has 49 duplicates and 2 lost flags in 50,000 histories, each listed in a notice. The lost flags were written to
a message that a return or a cancellation had already replaced.

**Tests.** The examples with these names in `tests/undo-model`, which `UndoPropertyTest` runs on a shard, and one rule each in
`comparisonFailsWithoutRule`.
