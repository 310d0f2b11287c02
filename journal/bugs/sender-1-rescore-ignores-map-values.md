# sender-1: a rescore misses a changed value in a downloaded map

**Found by** an independent tester (a model). A multimap from the site's server has a multiplier for each key. One is lowered, and the symbol's weight raised. `undo run --rescore` moves that email to Junk,
unless the sample includes it.

**Cause.** `describe_map` in `rules.lua` uses rspamd's digest of a downloaded map, which in rspamd 3.4 changed with the keys but not with the values.

**Fix.** The digest also covers rspamd's cached copy of the map, which includes maps that a Lua callback parses. If that copy is missing or has an unknown format, every email is scanned.

**Tests.** Only `history/sender_rescore_ignores_values_of_downloaded_map`. At first rspamd cached the map outside the script's directory, so every email was scanned. The script now sets
`maps_cache_dir`, and checks that an unchanged map is rescored. It fails if the digest omits the copy. By hand, a changed value changed the digest, and an unchanged map kept it.
