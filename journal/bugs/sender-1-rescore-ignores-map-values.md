# sender-1: a rescore misses a changed value in a downloaded map (open)

**Found by** an independent tester (a model). A multimap from the site's server has a multiplier for each key. One is lowered, and the symbol's weight raised. `undo run --rescore` moves that email to Junk,
unless the sample includes it.

**Cause.** `describe_map` in `rules.lua` uses rspamd's digest of a downloaded map, which in rspamd 3.4 changed with the keys but not with the values.

Open. `tests/bug-tests/history/sender_rescore_ignores_values_of_downloaded_map.py` shows it.
