# L11: the library counts a configuration entry's write in a later term

**Found** by reading, in an earlier review by a model. It was never seen on a running system, and has no script.

**Cause.** SOFAJRaft counts a leader's own write by index alone. If that callback were delayed past a truncation and the
replica's next election, it would count for another entry that is not yet synced. Commands already had a check.

**Fix.** `WalLogManager` drops the callback of a leader's entry if the stored term has risen since. The check and the count
are not atomic; a thread would have to stall between them for a whole election.

**Cost.** None.

**Test.** `WalLogManagerTest.proposalIsNotCountedOnceItsTermHasEnded` failed with the check disabled.
