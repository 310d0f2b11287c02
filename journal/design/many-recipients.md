# Mail to many recipients

## Problem

Mail to 100 recipients took up to 4.1 s on a loaded cluster. Each pipelined RCPT waited for the previous one's quorum round.
Small copies went 32 at a time, and large ones two at a time, each with its own upload.

## Decision

A RCPT takes the RCPT lines that have already arrived behind it, checks them together and answers in order. A general queue of
pending replies would also overlap other commands, but DATA depends on the RCPT results, so it would gain nothing.

Copies are grouped by shard, and a group uploads one body ([body storage](body-storage.md)). That costs a log round before the
deliveries, so a lone recipient and an email below 16 KiB keep the inline path. The threshold is an estimate; no other was tried.

## Result

Median and slowest milliseconds for one LMTP client with 100 recipients on 24 shards. A default cluster ran alone on an 8-core
VM, another one for each version, with incompressible base64 bodies. One run each.

| Email | Transactions | 0.1.0 | Now | What changed for this size |
| --- | --- | --- | --- | --- |
| 4 KB | 100 | 72; 115 | 17; 38 | Concurrency only |
| 75 KB | 30 | 111; 186 | 36; 161 | Also sharing |
| 1 MB | 5 | 1,259; 1,509 | 244; 270 | Also 32 uploads at a time |
| 10 MB | 2 | 7,771 (slowest) | 1,891 (slowest) | The same |

The cluster's directory ended at 3.0 GB instead of 9.0 GB. At 10 MB, one disk still takes 24 bodies for each of three replicas.
On 320 shards, 100 recipients span about 86, so sharing saves little there and the concurrency is what counts.
