# batch-1: a rescore keeps the faulty value of a map that has its own poll interval

- **Found by:** an independent tester (a model).
- **Symptom:** as in [verdict-2](verdict-2-rescore-keeps-value-of-unloaded-map.md), an email stays in Junk after `undo run --rescore`. The downloaded map has
  a `timeout` above `map_watch_interval`.
- **Cause:** `rules.lua` computes `max_map_load_seconds` from `map_watch_interval` alone, but a worker checks such a map at the map's own interval.
- **Test:** `history/batch_rescore_ignores_poll_interval_of_map.py`.
- **Fix:** the margin uses the longest of `map_watch_interval` and each `timeout`, `poll`, `poll_time` or `watch_interval` beside a URL in the configuration.
  It applies to all maps, because rspamd rewrites their URIs, and a failed match would give a wrong result. There is no Java test, which would have to wait for the margin.
- **Cost:** after a change of any map, the mail of two such intervals is scanned.
- **Not covered:** an interval that only a site's Lua code passes to `add_map`. The guide says so.
