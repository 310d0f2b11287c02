# verdict-2: a rescore keeps the faulty value of a map that was downloaded but not yet loaded

**Found by** an independent tester (a model). A multiplier in a downloaded map is corrected. An email that arrives after the controller's download, and before the worker's next check,
stays in Junk after `undo run --rescore`, unless the sample includes it.

**Cause.** `hash_downloaded_map` in `rules.lua` reads the cached file, which the controller writes up to a `map_watch_interval` or two before a worker loads it. So the record has the new digest and the old multiplier.

A local file has the same gap. In the other direction, the digest was up to a second old and taken at the scan's start, so a record could have the old digest and a new multiplier.

**Fix.** rspamd 3.4 tells Lua nothing about a load that changes only values. So each worker watches its maps' files, and for two `map_watch_interval`s and 10 s
after a change its digest is random, which makes a rescore scan that mail. The digest is computed anew at the end of each scan.

**Maps without a file.** A multimap in Redis was outside the digest, because `get_maps` omits it (a tester's lead). With such a map, a CDB map or one with `external = true`, every digest is random.

**Limit.** A worker that stalls for longer than the margin can load the map later.

**Cost.** One `stat` of each map's file for each scan: 0.5 ms of CPU time with 100 local maps. With the stock interval, the mail of 10 minutes after a change is scanned. A site with a map in Redis gains nothing from `--rescore`.

**Tests.** `RelayGuideIT.rescoreScansAnEmailWhoseMapValuesAreUnknown`, which starts no Redis, and `history/verdict_rescore_keeps_value_of_unloaded_map`. Without the fix the first
failed only at the map in Redis, probably because the earlier module still had its cached digest. No test has a CDB or an external map.
