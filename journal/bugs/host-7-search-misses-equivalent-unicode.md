# host-7: SEARCH missed equivalent Unicode

`TextMatcher` folded the case of each UTF-16 unit and nothing else, so `café` missed a decomposed `Café`, and `ABC` missed `ＡＢＣ`. Dovecot finds both.

RFC 5051 maps each code point by itself, so the scan can stay streaming: a table, filled on demand, gives the folded decomposition. Calling
`Normalizer` on each piece was rejected, because it allocates and must carry combining marks across pieces. The price is the RFC's own: marks in
another order do not match. Sieve has its own comparators and is unchanged.

Microseconds of thread CPU time to scan 20,000 characters, in alternating runs on a busy machine:

| Text | 0.3.0 | Now |
| --- | --- | --- |
| ASCII | 27.6, 27.2, 29.2 | 27.5, 26.8, 24.5 |
| Cyrillic | 121, 120, 120 | 53, 62, 50 |

U+FDFA decomposes into 18 characters, so a 1 MiB search text could take 36 MiB where 8 are reserved. The growth of a search text is therefore limited.

The first fix missed one letter: a precomposed `İstanbul` and a decomposed one did not find each other, while seven words of other languages did.
U+0130 folds to `i` before it is decomposed, which drops its dot. Decomposing first was rejected, because `istanbul` would then miss `İstanbul`, which
0.3.0 found. U+0307 is therefore omitted after an `i`, in the search text and in the mail.
