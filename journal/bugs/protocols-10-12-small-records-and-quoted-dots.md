# One-byte TLS records filled the heap, and quotes were dropped (protocols-10, protocols-12)

**Found by** an independent tester (a model), area clients.

**protocols-10.** A blocked session that received 65,000 one-byte TLS records retained 6.6 MB, because `InputQueue` kept two objects
per read and counted only their payload. It now appends to a last chunk of under 1 KiB.

**protocols-12.** `envelope :is "from"` did not match `"a..b"@example.org`, which it did in 0.2.0, and `address` never did. A local
part now keeps its quotes for brackets, and for misplaced dots if it had them. One that came without quotes, as some providers
issue, gets none, so the filters that name it still match.

**Tests.** `InputQueueTest` and three cases of `testHoldsOnlyFromRelease3` failed without the fixes.
`limits/small_tls_records_fill_frontend_heap` and `delivery/local_part_loses_needed_quotes` exit with 0.
