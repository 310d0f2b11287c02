# Copies of misfiled mail were lost or doubled between a revert and the next repair

**Found by** the developers, in random histories on one shard: three unopened misfiled emails, commands over several messages, up to 35 copies at a time, `RENAME`,
old UIDs, undos and reverts. After a last repair, and after emptying every other folder, INBOX must have each email once. All three are fixed, under rules version 3.

| How it showed, after an undo and its revert | Cause | Fix |
| --- | --- | --- |
| Loss: copy the old UID to Work, empty Work and Junk, undo | A forwarded verb set no return folder, so the deleted copy did not protect its source again | It sets one if the live message is back in the observed folder. Its own timeline then has none to store |
| Loss: copy from Work to Trash, move that to Archive, undo, empty Work and Archive | The copy had no pending return, and counted as remaining | It [takes over the pending return](model-1-to-4-groups-and-retired-uids.md). A first fix, which ignored such a copy, missed model-3 |
| Duplicate: one `EXPUNGE` removes a source and its copy, undo | The removal did not record its own other messages as deleted | It does |

| Histories | With a loss | With a duplicate |
| --- | --- | --- |
| 1,000 of 4 to 17 steps, before these fixes | 2 | 1 |
| 1,800 of 8 to 23 steps, with old UIDs after a revert, before the first and the last fix | 14 | 8 |
| The same 1,800, before the last fix | 0 | 8 |
| The first 1,000 of those, with all fixes | 0 | 3 |

Seven of those eight have a source with `\Deleted` or in Trash at a cutover, which fits [what remains of pending-3](pending-2-3-4-surplus-returns.md).
The other has a group above 32. None was reduced further. No failure was traced to `RENAME`, which these histories apply to the user's folders and not to a return folder.

**Groups above 32.** A removal records only 32 deleted messages, so replay now also checks the copies that it has kept. No history was found that needs this:
`redoRestoresOneMessageOfALargeGroup` also passes without it.

**Tests.** Each of the three has a case in `ReturnFoldersTest` that failed without its fix. `undo/stale_copy_after_revert_loses_mail` shows the first on real processes.
