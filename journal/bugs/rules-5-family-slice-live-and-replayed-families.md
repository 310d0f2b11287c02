# A live write and its replay saw different families (rules-5, family-slice)

**Found by** independent testers (models).

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| rules-5 | `undo verify` failed after an upload without a Message-ID. | Only the Message-ID index led a live write to equal emails. | From feature level 5 such emails are indexed by body size. |
| rules-5 | The same after more than 16 uploads, each made from the last. | A live write followed 16 sources per email. | It follows 16,384 per command, and compares the ends of the chains. |
| family-slice | After a `COPY` of over 16,384 messages, an undo returned a deleted email. | Replay reads a staged `Copy` in slices, and rule 8 saw part of a family in each. | `SlicedCopy` collects a family's parts until the last slice, unless one slice names all its messages. |

**Rejected.** A synthetic Message-ID for such emails: it would make them sources and editions, and unlink them from equal emails of earlier releases.
Scanning the mailbox instead of an index makes an import of such emails quadratic.

**What remains.** The apply thread's search is bounded: 64 candidates, and no email without a Message-ID from before level 5. Beyond that, a message returns that could have stayed deleted.

`history/anonymous_upload_is_missed_by_live_write` shows both cases.

**Failed attempt** ([patch](../patches/rules-former-name-and-anonymous-index.patch)). Without the bound of 64, the email stayed deleted among 4,000 of its size. But each `APPEND` then reads all of them on the
apply thread: 7 ms at first, and 36 to 63 ms from 2,000 on, on a saturated machine. The one forwarded `MOVE` hashed them for 0.3 s, although each had under 30 bytes. Any sender can add such emails.

**Not tried.** An index by digest, and a pass over every mailbox that indexes the emails of earlier releases.

**Cost.** One row per email without a Message-ID. While it reads a sliced `Copy`, a replay holds that record's part for each followed family with several messages.

**Tests.** `FamilyLinksTest`: `liveWriteLinksEqualEmailsWithoutMessageId`, `liveWriteFollowsALongChainOfSources`; `StagedCopyUndoTest.copyEndsTheGuardOfAFamilyThatSpansSlices`;
`history/rules_live_family_differs_from_replay`, `history/large_copy_splits_guarded_family`.
