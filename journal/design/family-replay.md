# Replaying only the affected families

Release 0.3.0 replayed a mailbox as its difference from the live one, message by message, under three rule versions.
The new rules read a whole family, and no record lists one. So replay has to find each family and its live state.

| Option | Result |
| --- | --- |
| Collect each family's records, then apply them | Not built: memory would follow the history of the affected emails, and not the diff. |
| Always plan in one pass and replay in a second | Not built: it reads the standard undo's history twice. |
| Replay a family while planning if its first delivery differs, and read again for the others | Chosen. A filter repair usually reads the history once; a cancellation or a revert three times; a differing folder once more. |

`FamilyReplay` takes one family's records and the plan, so an index from emails to verbs can replace those reads.
No digest is stored. Bytes are hashed only when two candidates have the same Message-ID hash and body size.

## What failed

| Guess | How it was found | Fix |
| --- | --- | --- |
| A family of over 256 messages needs no guard. | `ReturnFoldersTest` keeps one of 1,024 copies. | The limit is 16,384. |
| Two verdicts with the same folders create the same messages. | 4 of 40,000 random histories failed the comparison with a full replay; in the one examined, the order decided the ordinals. | Another order makes a family affected. |
| A family's result changes only with its own records. | 10 of 40,000: rule 11 reads the plan's last folders. | A changed folder discards the cached results. |
| The two plans know every discard mark. | 1 of 40,000: a revert while the mailbox was deleted. | A `Cutover`'s marks are compared too. |
| An email occurs once among those to replay. | `UndoPropertyTest`: a filter and a cancellation in one repair ignored the filter. | Each is visited once. |
| Rule 2 covers the revert of an earlier release's undo. | Repeating that undo and then reverting the first left lost mail lost, which 0.3.0 restores. | `Planner.revisesEarlierRelease` |
| A family's live messages fit in a list. | `CappedHeapTest`: 1,200 copies with 64 KiB of keywords each. | The store visits them. |

## Cost

`ReplayBenchmark 10`, on a machine with a load average of about 50. In the only run in which both builds warmed up, the
last three rounds took 260 to 367 ns per verb in 0.3.0, and 394 to 457 ns now. Six other runs of the new build gave 283 to
508 ns. So replay without filter and storage is probably a quarter slower. The standard undo has not been compared.

`CutoverBenchmark` with 1,000 mailboxes, not run alternately: per changed mailbox the workers took 90 to 160 µs in 0.3.0
(one run) and 132 to 190 µs now (two runs), and the log grew from 1,817 to 1,858 bytes.

Each verb on a family takes time in proportion to the family's size, so thousands of verbs on thousands of copies of one
email take quadratic time.
