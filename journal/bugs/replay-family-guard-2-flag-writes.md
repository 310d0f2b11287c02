# Each flag write visited every copy of its email (replay-family, guard-2)

**Found by** the project's release checks, and confirmed by an independent tester (a model).

**How it showed.** A commit fell behind a session that flagged copies of one email, and each `STORE` on a guarded email with 65,536 copies blocked its shard for up to 1 s.

**Cause.** The rules take whole families. Each record copied the live family, counted it twice, and marked all its messages for the stage.

**Fix.** A `Fetch`, or a `SetFlags` that leaves `\Deleted` alone and is not forwarded, starts no guard and changes no folder. From feature level 5 a live
write of that kind, other than an opening, reads only its messages. Replay applies it in place (`FamilyTimeline.tryReplayLocally`).

**Moves and deletions** were fixed later, without a second path through the rules:

| Cost per verb | Now |
| --- | --- |
| Rule 11's counts, rule 8's test and the folder index read every message. | A family of 32 messages or more keeps counts by folder and email (`MessageGroups`). |
| Every message was marked for the stage. | A family's result is compared once per catch-up (`TouchedMessages`). |
| A live write read every row of a guarded family. | It stops at the first unnamed messages that show that the guard stays. |

At first a forwarded `STORE` still read the family. With 262,144 copies, `history/body_fetch_fails_during_cutover.one-family` then had 114 failed reads and a commit of 325 s. With that write
included, it had none and 166 s. Each is one run on a saturated machine.

**Cancelled flag writes** take the local path too, without an effect. With 262,144 copies, 400 of them added 78 s to a replay, and now under 1 s (one run each, on a saturated machine).

**What remains.** Replay still copies the family's array of references for each such verb. Any other cancelled verb (400 moves add 111 s: scenario `cancelled-move`), a `COPY` or forwarded deletion in a guarded family,
and the one verb that ends its guard still visit every message.

**Failed attempt** ([patch](../patches/rules-cancelled-verb-named-images.patch)). Once a guarded family had saved images, a cancelled verb saved only those of its named messages.
Rule 12 needs the unnamed ones too: seed 34 of `UndoPropertyTest` lost an email's message in Work, and seed 6,885 of `ReplayPropertyTest` differed from a replay of everything.
Nothing was tried for a `COPY`, which is refused from 16,384 messages on, or for a forwarded deletion.

**Tests.** `LargeFamilyTest`, `MessageGroupsTest`; both property tests run every such verb through the new path. `history/large_family_slows_replay.py`,
`undo/write_to_large_guarded_family_is_slow.py`.

**A regression of this fix,** found by seed 19,489 of `ReplayPropertyTest`. Rule 11 reads the plan's folders at the cutover, so a change of them marks each family
with a cached result for the stage. A local replay dropped that cache but marked only its own messages. If a folder then appeared, the stage kept a stale
record, which removed a second message of an email. The family now remembers that its result is in use. The seed is among those that once failed.
