# stress-1, stress-5, stress-9, lead 14: compiled filters ended storage nodes

- **Found by:** an independent tester (a model).
- **Symptom:** with a heap of 1 GiB, nodes exited with `OutOfMemoryError` after one email for a user with 63 included scripts (stress-1),
  in an undo across 70 versions of a large site filter (stress-5), and at the 47th open undo (stress-9). On a small heap an accepted script
  "did not compile", so its mail went to INBOX (lead 14).
- **Cause:** six holders of compiled scripts, none within the memory budget. A user's script was compiled within a reservation, and a
  lack of heap was cached as a syntax error.
- **Fix:** [one cache](../design/filter-resources.md) per node. A plan holds handles, and a replay leases one repair's filter and one recorded
  version at a time. A user's script and its includes share the limits of one compilation. A lack of memory is never a verdict.
- **Cost:** the cache takes an eighth of the heap instead of 1/32 plus the site filters. If a window's versions do not fit into it, each
  mailbox that needs them compiles them again.
- **Tests:** `FilterCacheTest`, `ScriptCheckerTest` and `UserFilterLimitTest.includedScriptsShareTheLimitOnTheCompiledSize`.
  The scripts `included_scripts_end_storage_nodes`, `many_filter_versions_end_storage_nodes`,
  `open_undos_with_large_filter_end_storage_nodes` and `script_compiles_only_on_frontend` pass.
