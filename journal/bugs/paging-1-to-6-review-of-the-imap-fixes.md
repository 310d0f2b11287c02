# Defects of the paging and forwarding fixes (paging-1 to paging-6)

**Found by** an independent tester (a model), who reviewed those fixes. The first four rows are regressions of them.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| paging-1 | An expunge in another session ended a large COPY by number with BYE, and the retry duplicated its messages. | `require_all` applied to every page. | Only the first page sets it. A COPY that then misses a message completes, and warns with `* NO [EXPUNGEISSUED]`. |
| paging-2 | A write to two messages was not atomic and passed the quota, if its range spanned 1,200 retired UIDs. | Spanned UIDs counted against the page. | They have pages of their own, which change no message. |
| paging-3 | `UID COPY 2`, a cutover and `UID STORE 1,2 +FLAGS \Deleted` left a duplicate. | The copied UIDs were sent as one bound. | They are sent as a set. |
| paging-5 | At level 2, the deletion of a single retired UID was dropped after any COPY. | The front-end's guard for that level took every uncopied UID for a missed one. | It drops only a UID that a COPY's set included and did not copy. That still happens without a notice until the level rises. |
| paging-4 | CLOSE expunged a message that was undeleted and marked again in its new folder. | Nothing reset the redirect's mark, and no index leads from a message to its redirects. | Marking a moved message under its own UID writes a row that overrides the marks. |
| paging-6 | A SELECT line of over 1 MiB left the previous folder selected. | The size was checked before the command's name was read. | It is checked after that. |

One of the tester's leads held too: a redirect from before level 3 had no mark, so an expunge through it did nothing. Such a
redirect now has the state `UNKNOWN`, and forwards the expunge unless that row overrides it.

**What remains.** If a cutover removes a seen message between two pages of a COPY or MOVE, the command still ends with BYE.
An OK could make the client delete the email's other message.

**Tests.** `PagedWriteTest.copyThatHasBegunCompletesAndReportsAMessageThatLeaves`; `StaleSessionTest`'s
`deletionCompletesAMoveBesideAnUncopiedMessage`, `deletionBelowLevel3OmitsOnlyAUidThatACopyHasMissed` and
`expungeSparesAMessageThatWasUndeletedAndMarkedAgainInItsNewFolder`; `RefusedCommandTest.overlongSelectLeavesNoFolderSelected`;
`ForwardingTest.uidThatWasMarkedAndRetiredBeforeLevel3IsExpunged`. Each failed without its fix.
`PagedWriteTest.spannedUidsArePagedApartFromTheWrite` failed too, but its set-up was corrected afterwards and it was not run
again on the old code. The tester's six scripts in `bug-tests/imap/` exit with 0.
