# Serving speed of 0.3.0: measurements and redesign

## Conclusions

1. No single candidate gains more than 28% on the IMAP mix. Together, (a) to (d) and (g) reach 1.4× Dovecot and save only 21% of storage CPU at the production rate.
2. A storage node with **folder state in memory and write-behind to RocksDB** used 59% less CPU at that rate. It needs no clock assumption.
3. With leases and front-end caches added, that prototype reached **1.6×, 2.1× and 3.1×** Dovecot (`mail_fsync=always`) at 8, 32 and 128 outstanding. Without them: 0.7×, 1.0× and 1.8×.

Prototype figures are upper bounds. Safety arguments come from reading the code; no fault test was run.

## Method

Three storage nodes and a front-end shared four EPYC cores and one disk; the load had four others. Loopback, no TLS, data in the page cache. Other work kept the host's load average at 100–200, and **successive runs differ by up to 30%**. Sections 1 and 2 are single runs of 2–8 s; logins and the low-rate MOVE and delivery rows used the prototype build with every switch off.

## 1. Release 0.3.0 against Dovecot 2.3.19

Mailrewind / Dovecot, per second. `mail_load`, an independent generator, uses 500 connections, 60 messages each and 20% writes. Dovecot's `optimized` mode does not sync flag changes.

| Generator, work | `mail_fsync` | 8 outstanding | 32 | 128 |
|---|---|---|---|---|
| `mail_load`, IMAP, second series | always | 2,185 / 5,648 = **0.39** | 3,626 / 8,251 = **0.44** | 6,187 / 9,135 = **0.68** |
| `mail_load`, IMAP | always | 2,760 / 6,337 = 0.44 | 4,648 / 8,096 = 0.57 | 6,665 / 8,335 = 0.80 |
| `mail_load`, IMAP | optimized | 2,760 / 8,980 = 0.31 | 4,648 / 11,873 = 0.39 | 6,665 / 10,803 = 0.62 |
| Product, `reads` | optimized | 2,625 / 21,623 = **0.12** | 4,269 / 19,506 = **0.22** | 7,043 / 14,125 = **0.50** |
| Product, `reads` | always | | 4,269 / 12,520 = 0.34 | |
| `mail_load`, LMTP 4 KB | always | 1,129 / 941 = 1.2 | 1,995 / 1,419 = 1.4 | 2,943 / 1,308 = 2.3 |
| Product, LMTP 4 KB | optimized | 817 / 1,065 = 0.8 | 1,965 / 1,295 = 1.5 | 2,202 / 1,123 = 2.0 |

"Product" is `bench/compare-dovecot` with 200 messages. Except for `reads` at 32, its `bench serve` command ran against one already warm Mailrewind cluster. It opens one connection per outstanding request, so Dovecot runs fewer processes.

### Cost per operation

CPU in µs, without the JIT compiler; storage is three nodes together. "Low" is open loop: 2,250 commands/s or 600 deliveries/s. Dovecot uses `always`.

| Operation | Saturated (32): storage + front-end | Dovecot | Low: storage + front-end | Dovecot |
|---|---|---|---|---|
| NOOP | 67 + 57 | 179 | 292 + 183 | 227 |
| SELECT | 98 + 72 | 236 | 399 + 236 | 276 |
| Flags of 50 | 310 + 143 | 263 | 530 + 265 | 298 |
| Headers of 10 | 178 + 94 | 307 | 529 + 262 | 352 |
| Body, some first fetches | 486 + 156 | 373 | 775 + 280 | 369 |
| SEARCH | 417 + 150 | 365 | 762 + 295 | 408 |
| STORE | 584 + 148 | 570 | 991 + 259 | 681 |
| MOVE | 642 + 154 | 2,486 | 1,033 + 248 | overloaded |
| Delivery, 4 KB | 1,403 + 280 | 2,720 | 2,273 + 444 | 3,653 |

| Mailrewind; Dovecot | CPU, µs | Context switches | Syscalls | `fdatasync` |
|---|---|---|---|---|
| IMAP mix, 32 | 480 + 150; 470 | 6.8; 4.6 | 24; 33 | 0.5; 1.0 |
| LMTP, 32 | 1,403 + 280; 2,720 | 14; 25 | 69; 288 | 1.2; 6.3 |
| Production rate: 750 + 200/s per node | 846 + 243; 995 | 10.4; 8.7 | 38; 86 | 1.0; 2.0 |

The production rate costs **0.80 core per storage node**: I/O thread 26%, applying 25%, request pool 21%, log writer 14%. Across all processes, Java code is 39% and the kernel 37%. Without load, a node uses about 0.12 core. At 75 KB, deliveries alone would take an estimated 0.7 core.

### Gaps, worst first

The large mailbox has 20,000 messages (296 MB). Dovecot uses `optimized` and has no full-text index.

| Work | Mailrewind | Dovecot | Speed ratio |
|---|---|---|---|
| BODYSTRUCTURE of 10,000: repeated (first) | 218 (538) ms | 22 (344) ms | **0.10** (0.64) |
| IMAP mix | | | **0.12–0.62** |
| Whole-mailbox download: first (repeated) | 112 (176) MB/s | 412 (482) MB/s | **0.27** (0.37) |
| 75 KB deliveries, 32 outstanding | 764/s | 1,154/s | 0.66 |
| Cold login, Argon2id | 38–43/s, 51 ms CPU | 48/s, 21 ms CPU | 0.84 |
| ENVELOPE of 10,000: repeated (first) | 95 (312) ms | 84 (254) ms | 0.88 (0.81) |
| SEARCH FROM | 46 ms | 46 ms | 1.0 |
| SEARCH TEXT; BODY | 560; 526 ms | 1,370; 1,426 ms | 2.4; 2.7 |
| Cached login | 7,400/s | 2,539/s (plaintext), 58/s (Argon2id) | 2.9 |

BODYSTRUCTURE transfers and parses every whole email. The login cache dies with its front-end: 50,000 reconnections would take an estimated 20 minutes on four cores.

## 2. Floor

The floor is Netty NIO on Java 25 in four processes, with 1 KB responses and no mail store.

| Path | Operations/s at 8 | 32 | 128 | µs at 32 | µs at 2,850/s |
|---|---|---|---|---|---|
| Memory (two event loops) | 106,000 | 134,000 | 153,000 | 15 | 51 |
| One RPC | 39,000 | 75,000 | 94,000 | 36 | 118 |
| RPC, quorum round | 30,000 | 66,000 | 98,000 | 43 | 167 |
| RPC, quorum, `fdatasync` | 5,400 | 22,000 | 50,000 | 100 | 339 |
| The same, two syncs | 4,500 | 17,000 | 51,000 | 90 | 266 |
| 20% synced writes; quorum reads, thread hand-offs | 8,600 | 21,000 | 45,000 | 119 | 411 |
| 20% writes; quorum reads, run to completion | 16,000 | 41,000 | 70,000 | 66 | 260 |
| 20% writes; lease reads | 24,000 | 62,000 | 109,000 | 44 | 169 |
| 20% writes; front-end reads | 30,000 | 79,000 | 118,000 | 30 | 130 |

Today's message pattern explains only about 120 of 630 µs. Low rates cost 3–4 times more per operation than saturation.

## 3. Prototypes

Variants and Dovecot alternated in shuffled 0.5 s slots on one warm cluster, 5–12 times each. Ratios are medians within a cycle (quartiles in parentheses). The idle cluster took 0.35 core during Dovecot's slots, which inflates this table's Dovecot ratios by up to 10%. No command failed; response contents were not verified.

| Step | IMAP rate at 32, over base | × Dovecot `always` | Storage CPU at production rate, over base |
|---|---|---|---|
| Base | 4,928/s | 0.63 | 839 µs |
| (a) No quorum round | 1.14 (1.07–1.31) | 0.73 | 0.95 |
| (b1) Folder cache, no RPC | 1.28 (1.04–1.46) | 0.80 | 0.97 |
| (b2) Folder cache, batched validation with quorum | 1.13 (1.01–1.21) | 0.73 | 0.97 |
| (c) Header and body cache | 1.07 (0.85–1.19) | 0.63 | 0.98 |
| (d) One sync | 1.01 (0.88–1.13) | 0.63 | 1.09 |
| (e) No `Fetch` entry | 0.97 (0.90–1.08) | 0.62 | 1.02 |
| (f) Direct call instead of RPC, one JVM | 1.08 (0.87–1.19) | 0.72 | 0.89 (all roles) |
| (g) Commands and reads on the event loops | 0.95 (0.92–1.02) | 0.58 | 0.99 |
| (h) Emulated by one group per node | separate cluster | 0.62 | 824 µs |
| b2, c, d, g: no clocks | 1.51 (1.20–1.68) | 0.96 | 0.85 |
| a, b1, c, d, g | 2.15 (1.74–2.64) | 1.38 | 0.79 |

- (d) gives deliveries at 8 outstanding 1.36 (1.01–1.81). A sync takes 224 µs, 233 µs with a redundant header, and two take 462 µs.
- (e) gives a workload of first fetches 2.8 (2.3–3.1).
- The (h) emulation keeps SOFAJRaft, so it bounds only the gain from batching.

### (i) Folder state in memory

`LeanStorage` replaces the storage nodes behind the real front-end and RPC. One thread owns folder state, applies writes and answers reads. Writes are synced on a quorum. All three replicas write rows to RocksDB every 200 ms; content is read from RocksDB. It **omits** SOFAJRaft, elections, Sieve, quotas, request ids, real history records, scrubbing and eviction. Their shares of the gain were not separated.

| Variant | Commands/s at 32 | µs: storage + front-end | × `always` at 8, 32, 128 | × `optimized` | Storage µs at production rate |
|---|---|---|---|---|---|
| Quorum reads, no cache | 8,637 | 166 + 155 | 0.74, 0.97, 1.83 | 0.52, 0.76, 1.43 | **343** |
| + a, b1, g | 12,792 | 104 + 106 | 1.07, 1.43, 1.87 | 0.83, 1.14, 1.40 | |
| + c | 19,180 | 61 + 89 | **1.60, 2.14, 3.13** | 1.26, 1.71, 2.55 | 264 |

Saturation used three mail event loops. With the default single loop, which the last column used, 2.14 falls to 1.56.

The caches answered about 90% of reads, with one front-end and no invalidation traffic. Real clients keep bodies, so expect less from (c). With 16 front-ends and 40 nodes, each pair carries about 37 reads/s, so (b2) would not batch.

### Safety

| Step | Unsafe form | Safe form |
|---|---|---|
| (a) | Adding a lease to today's `Elector`. `onProbeResult` forgets a leader as soon as a connection is refused, which a rejecting firewall also causes. A successor commits a cutover while the old leader serves the old timeline. | Count the lease from the heartbeat's *send* time on `CLOCK_BOOTTIME`, less 10% for drift. Voters neither vote nor campaign until their promise expires, also after a restart or closed port. A hand-over revokes it first; forced recovery waits for expiry. Check after taking the snapshot; fall back to the quorum round. |
| (b1) | Updating caches merely before the acknowledgement: a client sees the cutover through front-end A, then the old timeline through B. Dropping a silent front-end before its lease expires. | Invalidate every holder, or wait for its expiry, before *anyone* sees the write, leader reads and IDLE included. A front-end's lease counts from its request's send time and never outlasts the leader's. The writer invalidates its own copy first. Cutovers, password changes and gaps invalidate too. |
| (b2) | Joining a validation that was sent before the command arrived. | Join only the next message. |
| (c) | Keying by UID, or by email id without its salt: a recovery can reassign them. | Key by mailbox, email id and salt. Serve only after current metadata proves existence and shown level. Expire within the erasure interval. |
| (d) | Dropping `log/synced`: damage to acknowledged records passes for a torn tail. A header in the same sync cannot distinguish the two for the last batch either. | Write the header to a distant block of the same file. Header without data means *uncertain*: fetch it from a peer, or truncate once a quorum proves it never had the entry. Sole voters keep two syncs. Losing both blocks remains undetectable, and a cluster-wide power loss may need an operator. |
| (e) | **Reject.** If the leader dies or a cutover seals before the entry commits, a repair can discard mail that the user saw (`docs/design/undo-rules.md`, rule 2). Rules 5 and 6 need it too. | Keep it synchronous; (i) makes it cheap. |
| (g) | Disk reads, Sieve or MIME parsing on a loop delay heartbeats. The prototype uses a private JDK scheduler constructor. | Run only bounded, memory-resident work there. |
| (i) | Undo workers, digests or checkpoints reading RocksDB without the dirty rows. | Flush to an applied index before each snapshot, atomically with that index. Seals compare the in-memory write count; a cutover replaces the cached mailbox in the same apply step. Evict only clean mailboxes. |

| Event, with a 200 ms lease | Result |
|---|---|
| Leader freezes or is partitioned | Its lease and all grants expire before the 400 ms election. On waking it needs a quorum. |
| Leader is killed | Failover takes up to 200 ms longer (estimate), which misses today's 300 ms target. |
| Front-end freezes or is partitioned | Writes and cutovers of its cached mailboxes wait once, at most 200 ms. On waking it revalidates. |
| Wall clock is wrong | No effect. |
| **A VM pause stops the monotonic clock** | **(a) and (b1) can serve the old timeline** for the rest of the lease. Only quorum reads and (b2) are safe. |

## 4. Recommendation

Step 4 is not adopted: a lease can serve the old timeline after a VM pause. Steps 1 to 3 are not built.

In order of gain per risk. Targets are estimates.

| | Change | Target |
|---|---|---|
| 1 | Persist BODYSTRUCTURE; profile downloads and Argon2 (none prototyped) | 10,000 structures in 30 ms; first download 400 MB/s; 100 cold logins/s |
| 2 | (i), with quorum reads. Keep SOFAJRaft unless this target is missed. | 0.40 core per node, from 0.80; IMAP 1.0× at 32, 1.8× at 128 |
| 3 | (d), after a model check of uncertain tails | LMTP 2× at 8 and 32, with step 2 |
| 4 | (a), (b1), (c) and (g) together, with a mail event loop per free core. Route a mailbox's connections to one front-end. | IMAP 1.5×, 2× and 3× `always`; 150 µs per command; 0.30 core per node |

Skip (e), (f), and (h) by itself. With 40 nodes, (f) also needs connections routed to the leader.

Step 4 replaces "no clock is involved" with "monotonic clocks keep running", so make it a setting. **No clock-free variant reached 2× for IMAP**; (i) with (b2) was not measured. Twice `optimized` under the product's generator, about 40,000/s at 8 and 32, is beyond every prototype rate measured here.

`serving-prototypes.patch` applies to 61173160.

## 5. Baseline with `bench serve mix`

One 30 s run after 60 s of warm-up, on a loaded machine: 500 connections, 2,250 commands/s and 600 deliveries/s, with three storage
nodes and a front-end on four cores. The storage nodes used 2.47 cores, or 0.82 each. By thread: RPC 25%, applying 24%, request
pool 21%, log writer 14%.

So mailboxes in memory address at most 45% directly, and halving the total also needs cheaper RPC and log writes.
