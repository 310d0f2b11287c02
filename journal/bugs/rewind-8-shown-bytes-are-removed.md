# An undo removed mail that the user had read, because another edition existed (rewind-8)

**Found by** an independent tester (a model).

**How it showed.** A client uploaded the final text of a draft. The user read and archived it from another address. Cancelling the
client left only the draft. A revert and a cancelled restore removed a listed original beside its altered upload in the same way.

**Cause.** Rules 5 and 10 asked whether the family had any message, and a family can hold different bytes.

**Fix.** Both ask for equal bytes. The reinstated message can end the guard or become its return, which would lose the original, so rule 5
first saves the images of the kept messages that differ. The new invariant found the case for rule 10 in 5 of 20,000 histories: a `Fetch`
was ignored beside an equal message that the user then deleted.

**Rejected.** Leaving a cancelled upload out of its source's family covers neither the revert nor the restore. Keeping shown bytes in a
final step of the cutover would leave an intruder's edition in INBOX.

**Cost.** A cancelled client's altered upload that any client has listed ends in Junk, as its new emails do. `undo verify` skips the
families in the span of an undo of rules version 4, as it does for older ones.

**Tests.** `check_shown_bytes` and the examples `rewind-8` in `tests/undo-model`; `Invariant.SHOWN_BYTES_SURVIVE` and three rules of
`UndoPropertyTest.comparisonFailsWithoutRule`; `history/cancellation_removes_read_sent_email.py`.
