# BODYSTRUCTURE, part fetches, downloads and imports

## Problem

`BODYSTRUCTURE` and every fetch of a part transferred and parsed the whole email, each time. A repeated `BODYSTRUCTURE` of 10,000 messages ran
at a tenth of Dovecot's rate, and a download of a mailbox at a third.

All figures here are from a machine at a load average of 65 to 140 on 32 cores, with three storage nodes and a front-end on four shared cores.
The mailbox has 10,000 multipart emails (151 MB). They compare variants, and are far above an idle machine's times.

## Structures

| Option | Gain | Cost |
| --- | --- | --- |
| Store the structure with each email | Also the first fetch | A row per email on three replicas, and parsing at each delivery. Earlier mail has none. A mistake in the rendering would be permanent. Not built. |
| The shard parses the text without its base64 runs, and sends the parts' headers and offsets | The first fetch of an email with attachments | A repeated fetch still reads and parses every body. Not built. |
| The front-end caches the rendered text, and the part offsets of emails above 256 KiB | Every fetch after the first on that front-end | A sixteenth of its heap. Chosen. |

The cache holds nothing that can change. Its key is the address, login epoch, folder and UID, because the front-end must choose the scope of a
fetch before it knows any email id. An entry is used only if the email id and salt that the shard then returns match it. If more than one message in 32
is missing, the fetch transfers whole emails as before; otherwise each missing one takes a request of its own.

| One run, both builds at the same time | Before | After |
| --- | --- | --- |
| Repeated `BODYSTRUCTURE` of 10,000: range of 12; CPU time of all nodes | 615 to 1,586 ms; 1,832 ms | 66 to 216 ms; 245 ms |
| For comparison, the last of four fetches of `FLAGS` | 163 ms | 95 ms |
| The first `BODYSTRUCTURE`, with cold code | 2,727 ms; 5,520 ms | 3,433 ms; 6,930 ms |
| The first 64 KiB of a part of a 49 MiB email: fetches 2 to 8 | 361 to 421 ms | 8 to 23 ms |

The first fetch gains nothing, and was slower in this run. Clients that keep structures themselves make only first fetches, so for them the first
option is still open.

## Downloads

The shard and the front-end took turns, each with about half of the time, because a body that is read ahead would count as shown. Now
pages are read ahead without showing them. Just before a page is sent, a second request without content shows its messages, and only those
that it returns are sent. So the log has the same `Fetch` verbs as before.

| Repeated download, alternately: mean of three | Before | After |
| --- | --- | --- |
| Round 1 | 1,139 ms | 1,034 ms |
| Round 2 | 1,396 ms | 1,203 ms |
| Round 3 | 1,246 ms | 828 ms |

That is 9 to 34% less time, for up to 15% more CPU time. Three earlier rounds beside a build gave 2 to 44% less. The one first download, with cold code, took 2,620 ms
against 2,415. The later build also had [write-behind](write-behind.md), which did not speed up downloads by itself. The target of Dovecot's rate is missed.

Of the shard's request threads, a third is Zstandard and a quarter reads segment files, of which `open` is a third. The front-end spends half of
its time in the kernel, passing 32 KiB pieces to the event loop. Neither was changed.

## Imports

`mailbox import` of 2,000 emails ran at 59 per second. No method stands out: it sends one HTTP request at a time, and each waits for a commit with two
syncs. The command used 9 ms of CPU time per email, and a third of the storage nodes' samples were the compiler's.

Concurrent requests would assign UIDs out of order. A request with many emails would save the HTTP exchanges but not the commits. So the fix is a log command that
appends several emails. It is not built.
