# limits-1, limits-9, limits-3, limits-4, H7: parsers used more memory than was reserved

**Found by** an independent tester (a model), area limits. H7 was a documented limit.

**How it showed.** A 3 MB email of 9,990 parts with 128 parameters each ended a node under a `body` test (limits-1), and
all three in an undo (limits-9). A script with 12,000 keys `(ab){0,999}` ended the node that checked it (limits-3).
`FETCH ENVELOPE` of a 1 MiB address list ended a front-end (limits-4). On a heap of 512 MiB, one 52 MB HTML email in
TIS-620 ended two nodes (H7).

**Cause.** Each reservation was a multiple of the input's bytes, while the parsers made an object per element: 25 to 50
times the input. Compiling reserved nothing, and an estimate above the budget was cut to fit.

**Fix.**
- Parsers keep less. A MIME part keeps its Content-Type field, boundary and charset, and parses parameters on demand and
  only up to the limit. Address lists and a test's values are lazy streams. HTML is reduced in place, and `:regex` decodes
  a long value in pieces.
- What remains is reported to a `MemoryMeter` before it is allocated, which grows the reservation. If other work holds the
  memory, the refusal is retryable. If no reservation could be that large, the delivery gets 451 and a replay fails its
  mailbox alone.
- A new script may compile to an estimated 64 MiB, which is reserved meanwhile. Stored scripts have no such limit. The
  shards of a node share one compiled script.

**The same mistake elsewhere**, found by reading and fixed here: the transition table of `:contains` keys (up to 185 MB by
calculation); a header name repeated 20,000 times in one test; keys with variables, which compile for each email;
`Content-Language` lists; and keys such as `((a{99})(?i){99})(?i){99}`, which the 4,096-element check reads differently
from RE2/J. The size now comes from the library's own parse tree. The old check stays as it is, because it decides
verdicts.

**Cost.** `BODYSTRUCTURE` parses Content-Type twice. A regex search allocates its states each time. Neither was measured.
An email that needs over 30% of the heap to filter is deferred instead of attempted.

**Test.** `FilterMemoryTest` runs the costliest emails and scripts under a heap of 128 MiB, and compares the heap after a
full collection with the reservation. `HeaderBlockTest` checks that address lists are parsed lazily.
They failed with the meter disabled and with an eager address list; they use new methods, so they were not run on 0.2.0.
The four scripts were run again and pass. H7 has no script.
