# verdict-2: a rescore keeps the faulty value of a map that was downloaded but not yet loaded (open)

**Found by** an independent tester (a model). A multiplier in a downloaded map is corrected. An email that arrives after the controller's download, and before the worker's next check,
stays in Junk after `undo run --rescore`, unless the sample includes it.

**Cause.** `hash_downloaded_map` in `rules.lua` reads the cached file, which the controller writes up to a `map_watch_interval` or two before a worker loads it. So the record has the new digest and the old multiplier.

Open. `tests/bug-tests/history/verdict_rescore_keeps_value_of_unloaded_map.py` shows it.
