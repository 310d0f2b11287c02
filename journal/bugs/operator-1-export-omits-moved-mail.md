# An export omitted mail that moved during the run (operator-1)

**Found by** an independent tester (a model), in the area operator.

**How it showed.** An undo moved 20 emails from Junk to INBOX during an export. None was exported, and the exit status was 0.

**Cause.** The export listed folder after folder, and never checked that the mailbox had stayed the same. An import's
search for existing messages had the same flaw, which could duplicate a message.

**Fix.** `ConsistentListing` serves both. Below its UIDNEXT a folder only loses messages, so a listing is that of the
folder list's instant exactly if its count matches. Otherwise the changed folders are listed again, up to 30 times, and
then the command exits with 1. Each page request names the UIDVALIDITY, so a folder that takes over a name is noticed.

Repeating until no UIDNEXT rises was rejected: it never ends for a mailbox that keeps receiving mail, and it records a
message that moves forward in two folders.

**Cost.** A folder that changes is listed again. The export holds every folder's file names in memory until it ends.

**Tests.** `BackupIT`: `exportIsOfOneInstantAlthoughMailMoves`, `importFindsMailThatMovesDuringIt`,
`exportFailsIfMailNeverStopsMovingButNotForDeliveries` and the seeded `randomChangesAndInterruptionsLeaveAnExactBackup`.
They failed without the fix, and the testers' scripts now exit with 0.
