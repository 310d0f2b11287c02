# The filter's memory limit refused too much, and without a reply (protocols-8, protocols-9)

**Found by** an independent tester (a model), area `protocols`. Both were regressions from the metering of filters.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| protocols-8 | A 50 MiB email with 52 part headers of 1 MB aborted `undo run` on the documented heap | Every header byte was charged five times, as if it were a boundary | A part is charged for the strings that it keeps |
| protocols-9 | An email beyond the limit got a closed connection instead of 451 | The exception counted as an internal error, whose outcome is unknown | It is a refusal |

An email whose nested boundaries make up nearly all of its 50 MiB is still charged five times, which is their worst case.

**Tests.** `PartHeaderMemoryTest` and `FailuresTest`, which failed without the fixes. `part_headers_abort_undo_with_documented_heap.py` and
`filter_memory_limit_closes_connection.py` exit with 0.
