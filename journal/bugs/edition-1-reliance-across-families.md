# edition-1: rule 10 stopped at the family

Found by `check_clients.py`, in one of 200,000 histories. An upload with altered bytes has no source while the email has
two messages, so it starts a new family. The user deleted the upload and relied on the original. A revert then gave the
original its earlier `\Deleted` back. Rule 10 never saw the deletion, because that named another family. Cancelling the
upload after the user has deleted the original lost the email in the same way.

| Option | Result |
| --- | --- |
| The Message-ID alone joins a family. | Not built. A Sent edition would count as the kept message and prevent a return, which is undo-2 again. |
| A skipped deletion guards a message that is kept live. | Not built. It covers that history, but not a client with current UIDs, or the cancellation. |
| Rule 10 also reacts to uploaded editions. | Not built. Nothing records whether an email older than the history was uploaded. |
| Rule 10 also reacts to any email with the same Message-ID. | Chosen. No loss in 200,000 histories; duplicates stay at 187, lost flags at 4 and lost moves at 2. |

The clause reads only the other family's live state, so families are still replayed independently. `EditionIndex` reads
an email row only while some family is kept live, and is neither kept nor guarded in the replay.

Both histories are in `examples/past-losses.txt`. They end without a message if `RELIANCE_ON_EDITION` is disabled.

## The first fix kept spam

The Message-ID alone also matches separate deliveries. If a sender reused one, the deletion or purge of a single email kept
all the others in INBOX, although the repair discards or junks them. Neither model found that, because their deliveries
have unique Message-IDs. `separateDeliveriesAreNoEditions` reproduces it.

| Criterion | Result |
| --- | --- |
| One of the two is an `Append` in the replayed history. | Not built. The result would depend on where the replay starts, against invariant 8. |
| A bit in the email row marks deliveries. | Not built. Rows of earlier releases lack it. |
| An edition must have the other email's first `Received` field. | Chosen. The server adds that field to each delivery, and an upload's source is found by it too. An email without one still counts, so a client that strips the field loses nothing. |

A user who has listed two deliveries and deleted one still keeps the other: rule 5 reinstates it in Junk. The models'
editions have no `Received` field, so their results are unchanged.

## Rule 2 had not followed

`SegmentReplayPropertyTest` failed `undo verify` at one of 100 seeds, with and without segments. Rule 10 made a family depend on
the deletion of another edition, but cancelling that deletion did not make the family affected. After a cancellation a discarded
email stayed. After the revert of one, neither edition was kept. `EditionUndoTest` has both histories. `ReliedEditions` now adds
the emails with that Message-ID. It reads the history once more, but only if the deletion precedes an earlier cutover.

## Cost

I guessed that the standard incident has no unprotected family. Its repair also moves phishing mail to Junk, so it does.
In `StoredReplayBenchmark` (276,692 verbs, loaded machine, 2.4 µs of CPU per verb), parsing records to recognize deletions
took 17% of the samples, and reading email rows 12%.

Two changes address that. Each figure is the median of a process's last five rounds; the builds ran alternately, with equal
checksums. The machine's noise exceeds the differences in time, so only the gain in allocation is established.

| Build | ns of CPU per verb | Allocated bytes per verb |
| --- | --- | --- |
| The fix | 1,545; 2,011; 1,532 | 1,186 |
| Deletions recognized in the outline | 2,002; 1,321; 1,555 | 693 |
| And Message-ID hashes in the replay segments | 1,240; 1,640; 1,575 | 674 |
