# session-1: a rescore commits a wrong verdict after a local Lua rule has changed (open)

**Found by** an independent tester (a model). A rule in a Lua file that rspamd's section `modules` loads, as it does for `plugins.d/`, is narrowed, and its weight raised. `undo run --rescore`
moves the exempted email to Junk, unless the sample happens to include it.

**Cause.** `hash_loaded_rules` (`packaging/rspamd/mailrewind/rules.lua`, line 63) hashes only `rspamd.local.lua` and `lua.local.d/*.lua`. The files of `modules`,
and by reading those that `rspamd.local.lua` loads with `dofile` or `require`, are outside `rules_digest`.

Open. `tests/bug-tests/history/session_rescore_ignores_changed_rule_file.py` shows it.
