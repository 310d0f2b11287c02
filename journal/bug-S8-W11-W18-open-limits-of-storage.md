# Limits of erasure and of damage detection that stay open (S8, W11, W18)

All three come from earlier reviews and measurements of this project. No fix was attempted for S8 or W18.

**S8: erasure has exceptions.** A stopped node cannot change its disk. A replica deletes rows only through its log, so
without a leader it keeps them; deleting by its own clock would make replicas differ. A held horizon is what lets an open
undo restore mail. `bug-tests/storage/leaderless_shard_keeps_deleted_mail.py` shows the case without a leader.

**W18: status calls a replica healthy until its damage is read.** Only a read can find damage, and the scrub's rate is
bounded. Checkpoints, downloads and proofs now verify content, so unread damage no longer spreads.
`bug-tests/storage/unread_damage_is_reported_healthy.py` shows the delay.

**W11: an unexplained mismatch between replicas.** It was seen once, after a restart on a build with another development
format, and a second cluster on one build did not show it (journal/rescan.md). That build's data is gone, so there is no
script, and the cause stays unknown.
