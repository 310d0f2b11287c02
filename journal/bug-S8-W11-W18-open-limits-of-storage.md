# Limits of erasure and of damage detection that stay open (S8, W11, W18)

All three come from earlier reviews and measurements of this project.

[S8](bug-S8-erasure-has-exceptions.md) and [W18](bug-W18-unread-damage.md) have their own files.

**W11: an unexplained mismatch between replicas.** It was seen once, after a restart on a build with another development
format, and a second cluster on one build did not show it (journal/rescan.md). That build's data is gone, so there is no
script, and the cause stays unknown.
