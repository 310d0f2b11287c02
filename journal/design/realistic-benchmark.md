# A realistic incident that can still be verified

## Problem

Independent clients found release 0.1.0 ten times slower per verb than `bench undo` did. The benchmark had no appends, copies,
folder verbs, lists, dormant mailboxes or older history. Its 7,168 header templates and its three-test repair would also
flatter any replay that caches verdicts or evaluates only the differing tests. One p99 over all commands, compared with 2 s of
traffic before the undo, hid what happened to deliveries and writes.

## Verifying copies and folders

The record keeps one packed state per message ([benchmark-verification.md](benchmark-verification.md)), which works only while
messages are independent.

| Option | Verdict |
| --- | --- |
| Keep histories and run the property test's model | Not built: it needs each cutover's position, which a client cannot see. |
| Candidate sets over all messages of an email | Not built: a listing cannot tell a copy from its source, so each fetch would multiply the candidates. |
| Choose actions after which an email has one message on both timelines | **Chosen.** |

`COPY`, `STORE \Deleted` and `EXPUNGE` equal a move under rules 5 and 6, wherever the cutover falls among them, unless a protected
message is copied to Junk or Trash. A folder that only the user fills has the same content on both timelines. So the server
replays the new verbs, while the message model gained no rule. The price: no copy stays beside its source, no append has a source,
and no filter files into a folder that is renamed or deleted. `UndoPropertyTest` covers those, without measuring them.

Twenty alternating undos on 30 active mailboxes, with 60% of verdicts changing and 1,800 operations/s, left no wrong mailbox.

## What went wrong

- The loader retried a timed-out write with a new request id. That was harmless while every verb was idempotent, and would have
  duplicated copies and appends on a saturated cluster. It now keeps the id. IMAP has no equivalent; the manual states that limit.
- Two new kinds of mail got header pools, which advanced a shared random stream and changed the standard incident's bodies. Only
  a checksum from 0.1.0's generator showed it. On 20,000 verbs in 50 passes, both generators now give the same counts of verbs,
  deliveries and messages.
- Against 0.1.0, all 80 mailboxes of the first run were wrong, because that release subscribes a new mailbox to nothing. The
  record accepts all six permanent subscriptions or none. Version 1 of the rules made no difference in any run below.

## Load rate

With two load machines for five storage nodes, the load machines were 55% to 78% idle in the samples taken, and the storage
nodes mostly 13% to 35%. The shards refused 90,000 attempts of 8.8 million verbs. The generator is not the limit.

With `--passes 50`, a visit of about five verbs begins by listing the folders. Caching their ids saves that request, but alternating
loads of 400,000 verbs on a busy machine took 17.6, 20.7 and 19.9 s with the cache, and 32.2, 16.2 and 22.9 s with 0.1.0's generator.
That is noise, so the cache is only [a patch](../patches/benchmark-folder-id-cache.patch) against `2cf08334`.

Reuse saves more: `bench/data-snapshot` restored a node of the cluster below in a few seconds, instead of a 4-minute load.

## Release 0.1.0

Five storage nodes and two load machines, each a VM with 8 cores on a shared host; `-Xmx8g`, `storage.memory: 8GiB`,
`storage.log_size: 2GiB`, 128 KiB of read-ahead, no TLS. Each row is the first undo of restarted processes. The page cache was
dropped just before the 40 s of warm-up traffic; the hosts may cache the virtual disks. Every mailbox was verified, and none was wrong.

```sh
# On load machine I:
bench="mailrewind bench undo --cluster client.yaml --launcher 0.1.0/bin/mailrewind --record data/record.bin
  --verb-api --secret-file cluster.secret --partition $I/2"
undo="--phase undo --imap-rate 3750 --delivery-rate 1000 --output result$I.json"

$bench --phase load --realistic --verbs 4000000 --passes 50 --concurrency 2500
$bench $undo --read-changed 1000    # after each restore, with the row's option

$bench --phase load --verbs 900000 --passes 50 --body-filter --html-bodies --body-bytes 72750 \
  --body-transform text --concurrency 600    # or raw, each on a new cluster
$bench $undo
```

The realistic incident replays 4.16 million verbs and changes 13,700 of 32,000 mailboxes, which hold 3 million messages. It fills
12 of each disk's 24 free GB. The body filters replay 1.04 million verbs, with about 224,000 emails of 75 KB.
The nodes were restarted once during the `:text` load, which the loader survived.

| Run | Undo, s | Verbs/s per core | Delivery p99 before and during, ms | Read p99 | Write p99 | Reading 1,000 changed mailboxes, s |
| --- | --- | --- | --- | --- | --- | --- |
| Realistic | 7.78 | 13,400 | 307; 291 | 40; 44 | 26; 42 | 5.89 |
| Realistic, again | 8.44 | 12,300 | 196; 352 | 27; 55 | 23; 50 | 5.42 |
| `--repair rewritten` | 8.25 | 12,600 | 199; 320 | 26; 52 | 21; 45 | 5.78 |
| `--list-percent 20` | 8.76 | 11,900 | 522; 959 | 25; 68 | 21; 66 | 6.03 |
| Body filter, `:text` | 8.17 | 3,200 | 72; 99 | 41; 68 | 35; 64 | |
| Body filter, `:raw` | 10.47 | 2,500 | 59; 94 | 35; 57 | 29; 59 | |

The realistic rate is about a third of the standard incident's 35,000, but that one has 15 times the verbs per node, so fixed costs
and compilation explain an unknown part of the difference. The classes matter: in the run with lists, the p99 over all commands was
88 ms while that of deliveries was 959 ms, and the slowest took 1.5 s.
