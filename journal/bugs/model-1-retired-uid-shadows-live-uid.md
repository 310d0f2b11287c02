# A retired UID shadowed the same message's live UID (model-1)

**Found by** an independent tester (a model), area undo model.

**How it showed.** After an undo and its revert, a session's view held three messages of Junk under their retired and their
live UIDs. `STORE 1:* +FLAGS \Deleted` and `EXPUNGE` got OK and removed nothing. The new tests showed more: `MODIFIED` and
`COPYUID` omitted the live UIDs. With the two UIDs in different pages, `COPY` copied each message twice, and a deletion
applied but also sent a follow-up notice.

**Cause.** `Selector.createPage` kept the lowest UID of a message. That is the retired one, so the write counted as forwarded.

**Fix.** From feature level 3 on, a retired UID yields to the message's live UID if the request lists that too, in any page.
`MODIFIED` lists both. This covers `STORE`, `COPY`, `MOVE` and `EXPUNGE`. The property test's model follows the same rule.

**Rejected.** A first fix preferred the live UID only within a page. That left the case of more than 250 messages and
`EXPUNGE`, and dropped the retired UID from `MODIFIED`. A live UID in an unlisted
range takes no precedence, because a later page may no longer name it.

**Limit.** A request carries a bounded number of ranges. If a command has thousands and the two UIDs fall into different
requests, the write applies to both, as before.

**Test.** `PagedWriteTest.deletionByRetiredAndLiveUidAppliesToTheLiveUid`, `failedConditionalStoreListsRetiredAndLiveUid` and
`transferByRetiredAndLiveUidReportsTheLiveUid`; 7 of their 8 cases failed without any fix, and 3 with the first one.
`bug-tests/undo/retired_uid_shadows_live_uid.py` failed before the fix and passes after it.
