# B3: a COPY of over 500 messages stayed partial after a failure

- **Found by:** the developers, as a documented limit. An independent tester (a model), area `imap`, showed it.
- **Symptom:** a `COPY` of 16,384 messages ended with `BYE` after some pages, and the client's retry duplicated those.
- **Cause:** each page is a log entry, and the front-end gave up on a page after 2 s, which is about what a failover takes.
- **Fix, for faults of the shard:** a page is repeated under its request id for up to 50 s if it follows another, or if it is the first and may have applied.
  The `COPY` then ends with `OK`. A first page that is known not to have applied still fails after 2 s.
- **Cost:** such a `COPY` can wait longer than other writes.
- **Test:** `ShardClientTest.pagesOfACopyOutlastTheTimeoutOfOtherWrites`, which failed without the fix. `copy_stops_at_shard_outage.py` exits with 0.

`MOVE`, `STORE` and `EXPUNGE` need no such wait. No RFC requires them to be atomic, each message is either changed or not, and a retry changes only the rest.

## What remains

If the front-end dies, or the outage lasts longer, the `COPY` stays partial: `interrupted_copy_is_partial.py` still exits with 1. Its unused quota reservation
then lasts a minute (part of B5). No mail is lost, and the client gets no `OK`. These designs were considered, and only the first was built:

| Design | Why not |
| --- | --- |
| One log entry | Its apply time and its writes grow with the folder, and stop the shard's other mailboxes. With an unbounded page, a `COPY` of 16,384 messages delayed another mailbox by 0.25 s, and one of 131,072 by 1.7 s. At 262,144 both sessions got `BYE` (one run). A higher page size only moves the limit. |
| The leader finishes the `COPY` | The client has no `OK` and retries, so it gets every message twice instead of some. |
| The leader removes the copies | Another session may have seen them and deleted the originals, so this can lose mail. |
| Copies stay invisible until the last page | It is the right fix. But each page is a verb whose position identifies its messages, so it changes the history's format, replay and UID allocation. That is too much risk for duplicates after a crash. |

## During the upgrade

[Staged copies](../design/atomic-copy.md) need feature level 4. Below it, the front-end refuses a `COPY` that may take several pages with
`NO [UNAVAILABLE]`. Its quota reservation is deleted.

| Option | Result |
| --- | --- |
| Refuse above 500 messages, and ask `measure_messages` whether keywords end the page earlier | Built first. Keywords that grew past 1 MiB between the two requests still split the `COPY`. |
| The leader checks inside the write | A leader of 0.3.0 cannot, and a refusal during apply would differ between replicas of the two releases. |
| Refuse above 15 messages, which fit one page with any keywords | Chosen. Larger copies wait for the end of the upgrade; `MOVE` is not affected. |

A front-end that still runs 0.3.0 sends its pages as before, and the shard serves them as before: `UnstagedCopyTest` sends those requests.
Test of the refusal: `AtomicCopyTest.frontEndBelowLevel4RefusesACopy*`.

**Release 0.5.0** never runs beside the releases that have the remaining fault: their clusters [upgrade by a full stop](../design/upgrade-by-full-stop.md).
