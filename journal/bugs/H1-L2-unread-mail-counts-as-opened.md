# L2 and H1: unread mail counts as opened, so an undo leaves it deleted

**Found by.** L2 is from the project's records, and an independent tester (a model) showed it in the area of undo. H1 is a failure of
`FaultSuiteIT` in CI, on the change in undo-speed-after-0.2.0.patch.

**Symptom of L2.** A synchronizer downloads a misfiled body. Another client adds `\Seen` to that message, and deletes it 2 s or more
later. The undo leaves it deleted, with no notice, although nobody read it.

**Cause.** Rule 6 of version 2 took `\Seen` for an opening if the next move, copy or deletion came at least 2 s later and recorded the body
as shown. The 2 s lie between log stamps, so a stall of the server had the same effect.

## H1 has the same cause

CI's output has three violations, all of one misfiled email. It was moved out of Junk, got `\Seen`, and was deleted with its folder 9 s
later. The checker expected it back in INBOX, because no client had received its body. The record gives its body state as `POSSIBLY_SHOWN` at
the move and `NOT_SHOWN` afterwards: a body fetch was running during the move, and then ended without that message. Both had waited for
the end of a partition.

`MailboxService.logFetch` logs a `Fetch` for a page, and reads the page again once that has applied. A message that moves away in between
counts as shown, but is not sent. The time rule then made it opened.

That code is in 05d51b9. `bug-tests/undo/unsent_body_counts_as_read.py` races the two commands there, and 4 of 182 emails whose body was never
sent stayed deleted. This aimed case replaced the planned 20 runs of the suite on the refused commit, which were not made. That CI met exactly
this race is an inference from its record.

## Fix

Version 3 has no time rule: only `\Seen` directly after the session's own fetch of that body opens a message. A `\Seen` under version 2
is still decided by time, so earlier undos keep their results.

No exact fix exists. Reading from a cache and marking before deleting log identical verbs, and need opposite results. Version 3 keeps the mail.

**Cost.** Misfiled mail that a user read from a client's cache and then deleted returns, and is listed in the notice (example 22).

**What remains.** A `Fetch` can still mark a message as shown that was not sent, as it can when a connection breaks. No response is atomic
with the log.

## Tests

`WorkedExamplesTest.example22DoesNotCountALaterDeletionAsReading` failed without the fix, and `example22KeepsTheResultOfVersion2` covers the
upgrade. `synchronizing_client_counts_as_reader.py` and `unsent_body_counts_as_read.py` exit with 0. The fault tests' `ProtectedDeletion`
now accepts the time rule only where version 2 can apply, which is stricter. `UndoRulesIT` and `RulesUpgradeIT` no longer repeat a history
after a stall (C5).
