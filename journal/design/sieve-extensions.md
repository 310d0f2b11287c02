# Sieve extensions that must replay

**Problem.** Stock scripts require `regex`, `variables`, `spamtest` and `duplicate`. An undo evaluates a script again, on any
replica and again at each later `undo verify`, so every result must be a function of replicated data that does not expire
earlier than the history.

## duplicate

| Option | Outcome |
| --- | --- |
| One row per id with its expiry time, as Dovecot keeps | A replay would find each delivery's own row, and discard it as its own duplicate |
| Record the test's answer in the `Deliver` verb | A repair that adds the test has no answers, and a faulty filter that never reached it has none either |
| Search the earlier deliveries' headers | History before the horizon is reclaimed, so a later verification would see less than the undo did |
| **One row per id and position, never rewound** | Chosen. A repair's filter sees the rows before its first delivery, and what it has tracked itself since. Rows outlive the horizon by the longest window. |

The leader evaluates concurrent deliveries on views that lack each other, so both can pass as the first. RFC 7352 prefers
that error to a false duplicate. A check at apply time would remove it at the cost of a second evaluation; it was not built.

## spamtest

Dovecot maps header fields to a result by settings. A node setting could differ between replicas or change before a
verification, so the mapping is fixed. Taking the first field would trust a sender's own; the highest ratio does not.

## regex

`java.util.regex` backtracks, and senders choose the input. RE2/J is linear, but writes counted repetitions out when it
compiles, and variables let a sender choose the key too. `RegexPattern.checkSize` bounds that before compiling.

With `variables`, a `:matches` test must report its wildcards, so it leaves the shared substring searches. Other tests with
constant keys keep them.

Dovecot drops a test inside `anyof (test, true)` when it compiles, with its match variables. The comparison found that;
Mailrewind evaluates the test, as RFC 5229 requires.
