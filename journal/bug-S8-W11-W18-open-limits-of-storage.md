# Limits of erasure and of damage detection that stay open (S8, W11, W18)

All three come from earlier reviews and measurements of this project. No fix was attempted for W18.

S8 has [its own file](bug-S8-erasure-has-exceptions.md).

**W18: status calls a replica healthy until its damage is read.** Only a read can find damage, and the scrub's rate is
bounded. Checkpoints, downloads and proofs now verify content, so unread damage no longer spreads.
`bug-tests/storage/unread_damage_is_reported_healthy.py` shows the delay.

**W11: an unexplained mismatch between replicas.** It was seen once, after a restart on a build with another development
format, and a second cluster on one build did not show it (journal/rescan.md). That build's data is gone, so there is no
script, and the cause stays unknown.
