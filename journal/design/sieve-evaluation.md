# Sieve evaluation

## Problem

A header undo has 38 µs per verb for everything, and a fifth of the verbs are deliveries that run the filter. A body
undo must search 540 MB/s per node. The goals were 5 µs for 20 header rules and 300 MB/s per core for body keys.

## Design

The compiler numbers everything that a script reads (`ScanPlan`). An evaluation scans the header block once, keeps only
the fields that the script names, and decodes a value when a test first needs it. All `:contains` keys on one source
share an Aho-Corasick automaton whose result is a 64-bit mask of tests, so ten Subject rules cost one pass.

## Measurements

`SieveBenchmark`, µs per email, as the range of the medians of four runs (three in the last row). The versions ran at
the same time on a shared 32-core AMD EPYC VM under other load. Identical code varied by 1.6 times between runs, so only
differences larger than that are established. Each row includes the rows above it.

| Version | 20 header rules | 20 phrases, 8bit | 20 phrases, HTML | With a 3-byte key, 8bit | 1000 phrases, 8bit |
| --- | --- | --- | --- | --- | --- |
| Automaton; skip by a hash of 4-byte key prefixes | 4.9–7.7 | 73–121 | 220–314 | 81–84 | 322–548 |
| Sample every fourth index, grams of up to 8 bytes | 4.7–7.1 | 38–56 | 219–346 | 105–155 | 65–91 |
| Copy HTML text 8 bytes at a time | 4.5–7.2 | 38–58 | 189–271 | 116–167 | 58–65 |
| Find line ends with `String.indexOf` (reverted) | 4.2–7.4 | 39–43 | 171–248 | 102–160 | 60–66 |
| Separate constant-step loop for stride 1 | 4.1–4.5 | 47–61 | 171–213 | 96–132 | 62–68 |

- **Sampling** halves the time for 20 keys and gives 5 times for 1000. With 1000 keys, 4-byte prefixes hit so often that
  the first version ran at the automaton's speed, near 200 MB/s, and missed the goal.
- It **costs** scripts with a key under 5 bytes, which get no stride: 81 µs became 96 to 144. The constant-step loop was
  meant to win that back; its gain is within the noise. Every case stays above 300 MB/s.
- **`String.indexOf`** uses vector instructions, but needs a Latin-1 copy of the block. The best run gained 7%, within
  the noise, for a 3 KB allocation on every header lookup, IMAP's included. Reverted.
- **The header goal is met only in the faster runs** (4.5 to 7.2 µs for the committed scanner; the final three runs, at
  higher machine load, gave 6.9 to 7.2). The profile is flat: about a quarter is finding line ends, a fifth is key
  search. At 7 µs the filter takes 1.4 µs of a verb's 38, so the work stopped there.

## Libraries

The initial design used Mime4j for all field values. It parses only parameters now. Its lenient date formatter rejected
`7 jan 99 01:02 EST` and a date without a zone. Addresses and encoded words have small parsers of their own, because
IMAP needs display names with their encoded words intact and the filter needs UTF-8 bytes rather than strings; these
were not timed against Mime4j's.

## Agreement with Dovecot

The first 300 generated cases of each kind gave 10 differing tests out of 9,000 and 15 differing action scripts. All ten
had `:matches` keys with both `?` and `*`; in a minimal case Dovecot matches `?xample*` against "from example". The
action scripts named one folder twice with different tags. A run of 2,000 cases found a third cause, the empty address
group. In each, the RFC supports Mailrewind's result, so the generators avoid these inputs and unit tests cover them.
After that, 2,000 scripts of 30 tests and 2,000 action scripts agreed.

One behaviour follows Dovecot rather than the letter of RFC 5322: a tab that continues a folded line becomes a space, so
that `:contains "buy now"` does not depend on where the sender folded.

## Fuzzing

`.ci/fuzz 200` ran 1.8 million MIME inputs, 2.0 million Sieve inputs and 555,000 SMTP sessions without a finding. Its
inputs are small, so it could not show one problem that reading the code did: a 50 MB header block of addresses would
become millions of objects on a storage node. Tests now see only the first 512 KiB.
