# L5: an error that all replicas share was served

Every checksum covered the packed bytes, and comparing replicas cannot find what they agree on. `error_in_all_replicas_is_invisible`
changed a body on all three nodes, keeping its CRC-32C, and `FETCH` returned it. A defect in packing or compaction would do the same.

| Question | Choice | Rejected |
| --- | --- | --- |
| The hash | XXH3, from hash4j | CRC-32C shares the files' blind spots. SHA-256 is several times slower (not measured here), and nobody forges these. |
| Where it is stored | At the start of each header, body and chunk row, behind a first byte that no earlier row of that length has | One digest in the email's row: a ranged read would have to read the whole email, and a batched `FETCH` one more row. |
| A read before the first attachment | A second digest, of the text | Reading and encoding the attachment row |
| A mismatch | Its own exception, which fails one email | `StorageException`: all three replicas would leave service. For that reason an undecodable row with a digest reads as zeros. |
| Applying a log entry | No verification | A replica that alone is damaged would roll back a command that the others apply. The leader computes the header's digest, so a header that is copied from a damaged chunk still fails. |
| Filters and rescans | No verification | One damaged email would block an undo. |
| A request that fails its digest | Retryable | A refusal claims that no earlier attempt has applied. |
| A body that does not unpack | Stored unpacked | Refusing it would repeat until the sender bounces the email. |

## Cost

Microseconds of thread CPU time for hashing, packing and unpacking one body, without the rest of a delivery or `FETCH`. Release 0.3.0 and this change ran
alternately on a machine with a load average near 100, so the spread is wide. A write includes the front-end's hash; followers hash nothing.

| Body | Write before | Write after | Read before | Read after |
| --- | --- | --- | --- | --- |
| 3 KB of text | 0.1, 0.1, 0.1 | 1.6, 1.2, 1.7 | 0.7, 0.4, 0.5 | 0.6, 0.5, 0.5 |
| 20 KB of text | 62, 55, 113 | 89, 144, 118 | 19, 31, 25 | 19, 25, 28 |
| A 196 KB chunk of base64 | 219, 238, 133 | 319, 334, 359 | 25, 26, 28 | 41, 46, 41 |

An email takes 26 more bytes, and each further chunk 17. The scrub reads attachment rows twice within the same rate, so its pass takes longer.
