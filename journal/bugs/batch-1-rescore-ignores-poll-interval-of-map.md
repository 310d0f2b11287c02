# batch-1: a rescore keeps the faulty value of a map that has its own poll interval

- **Found by:** an independent tester (a model).
- **Symptom:** as in [verdict-2](verdict-2-rescore-keeps-value-of-unloaded-map.md), an email stays in Junk after `undo run --rescore`. The downloaded map has
  a `timeout` above `map_watch_interval`.
- **Cause:** `rules.lua` computes `max_map_load_seconds` from `map_watch_interval` alone, but a worker checks such a map at the map's own interval.
- **Test:** `history/batch_rescore_ignores_poll_interval_of_map.py`.

Open.
