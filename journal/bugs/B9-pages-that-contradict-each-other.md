# Pages of the manual contradicted each other (B9)

**Found by** a model that listed the promises of release 0.2.0. It counted 18 contradictions.

**Fixed in the product,** so that the stronger statement holds: a notice lists every difference (B6), a sender cannot imitate a
notice's fields (S6), one wrong clock stamps no mail (W4), and Prometheus scrapes the front-ends (admin-1).

**Corrected in the manual,** because the exception is intended: when a shard with two replicas serves, which faults need a command,
the keyword limit of an atomic write, the widening of a time, when a repair's filter becomes active, when `undo run` aborts, misfiled
mail that returns unread, a first fetch on a full disk, a `FETCH` that ends with `NO`, unread damage in a healthy cluster, subjects
in notices, the paths without a token, and the size of the log.

## Seven pages compared with the product

A model read these pages whole and compared them with the source of commit 27673b2e and one local cluster of it, without TLS.
No page had every statement confirmed: the last column lists the main gaps.

| Page | Compared with | Not confirmed |
| --- | --- | --- |
| `commands.md` | The launcher and most command classes; the option names in `--help` of all 76 commands and groups; a run of each command, `server` with `--check` | `demo` and `bench` did not run, and many options were only read |
| `configuration.md` | The settings' classes; `server --check` on 13 files | The effect of most settings on a running node |
| `admin-api.md` | The router, most routes and the limits' constants; 12 paths with each kind of token, body limits, errors, and a key repeated on another node | The waits of 5 and 15 s and the evictions were only read. The cut of header fields in a trace. |
| `monitoring.md` | `ClusterDiagnosis` and `alerts.yaml`; the alerts' metrics in `/metrics`, except the certificate's; the status with a stopped front-end, without a quorum and behind the fence | No alert was made to fire |
| `resource-limits.md` | The source only: the constants, and most classes that reserve memory or admit requests | No overload was caused. The estimates of 6 times an email's size and of 700 bytes per change. |
| `filters.md` | The limits' constants, `FilterEvaluator` and `ScriptDifference`; 30 cases, each a script that was refused or given a delivery | The speed figures, the earlier rules versions and the differences from Dovecot |
| `protocols.md` | The limits' constants and the SMTP classes; most limits, refusals, repeats and MIME fallbacks over sockets | TLS, LMTP, upgrades and cutovers did not run. The memory figures and the `imaptest` runs. |

Each page needed corrections. The main ones: `cluster resume` needs no coordinator; a read-only token is refused four `GET`
paths, not three; status 500, a front-end's `/readyz` and the admin port's connection limits were missing; a clock dispute makes
the cluster unhealthy; five kinds of warning and six alerts' delays were missing; a single reservation can exceed half of the memory budget; a
literal list of over 256 keywords is refused; `--version` cannot follow a command.

A script checked every relative link and anchor in `README.md`, `CHANGELOG.md`, `docs/` and `journal/`. None was broken.

**The product broke one statement (pages-1),** which stays in `protocols.md`. A `COPY` of 100 messages with 256 long keywords each
ended with `BYE` and 16 copies in 4 of 5 runs, when all storage nodes were paused for 4 s, 12 to 25 ms after the command. With 520
such messages it completed in 4 of 4. `ShardClient.isPaged` gave the first page its 50 s only above 500 messages, although a
page also ends at 1 MiB of keywords.

## Ten more pages

A model read these pages whole, and compared them with commit e4f329e9. A script checked that the 541 class names, options, fields and file names
that it found in code spans of `docs/` occur in the source; the only misses belong to other programs or are spelled differently there.

| Page | Compared with | Not confirmed |
| --- | --- | --- |
| `console.md` | The modules for sessions, drafts, keys and every view, that of Deliveries in part; the Content-Security-Policy | No browser ran. The charts and the editor. |
| `admin-api.md`, again | On a cluster: the cut of a trace's subject, and the limits of keys, `wait_ms`, trace results, buckets and a scope | The waits of 5 and 15 s and the evictions are still only read. |
| `undo.md` | On a cluster: steps 1 to 6 without `undo inspect` and `--unchanged`, five spellings of a time, a cancelled deletion, an unmatched client, a revert, and a wording's limits; a rescan with rspamd | Scopes, sessions, pausing, skipping and the cancellation of a client's writes did not run. |
| `undo-rules.md` | The notice's constants, and a preview on a cluster; `UndoRulesIT` has a case for each of the 26 examples | The rules were not compared with the source. `UndoPropertyTest` compares the product with a model of them. |
| `upgrading.md` | `UpgradePlanner` and the limits of a cutover at level 1 | No upgrade ran. |
| `operations.md` | `GuessThrottle`, the constants of passwords and migration, the backup's file names, `Rescanner` and `ScanComparison` | Installation, TLS, sizing and the replacement of nodes did not run. |
| `coordinator.md` | The constants, `SlowNodeDetector`, `GapService` and the simulation | Placement, and the table of replica sets |
| `replication.md` | The constants, `DiskMonitor`, `KeptData` and `Epochs`; the model's 675,632 states | The other rules of the fence and of log retention |
| `storage.md` | The constants, `Keys` and `RetentionSchedule` | The erasure times, the compression table and the benchmarks |
| `architecture.md` | The constants and the packages | The description of an undo's steps |
| `reliability.md` | The names of its checks and commands | Its results are of release 0.2.0. |

Corrected: a node refuses all proposals below a quarter of the reserve and 128 MiB, not below 256 MiB; the console keeps its token until it is next loaded, not
until the page is left; only the status bar shows another operator's undo in every view. Added: the limits of Repair's lists, of the I/O threads and of
clock samples; the tracked ids; the 1 MiB at which a cutover is staged; the package `rescan`.

**Left:** `benchmarks.md`, `performance.md` and `serving-performance.md` had only the check of names. Only the generated references have a test that compares a whole page.

## The contradictions in the manual of 0.4.0

A model listed 15, and an independent tester (a model) 8 errors. Each was compared with today's pages, and the source where it is named. No cluster ran for this.

| Result | Statements |
| --- | --- |
| The product had changed, so the stronger statement holds | A forced recovery repeats no forward. |
| The page now names an intended exception | Refusals by an undo; slow writes while an undo is open (twice); a cancelled client's copy; outgoing mail in `changes.json`; a second notice after a lost commit; a fall of UIDVALIDITY; wrongly stored mail from before 0.4.0; cancelled imports; which repeats are stored once; one old disk |
| The page now describes an open bug | Opened mail that is deleted by its old UID (read-returns). The changelog of 0.2.0 no longer says that a commit ends whatever users do (replay-family). |
| Corrected | A link to rules versions; the upgrade steps for Postfix and rspamd; `operation list`; `JAVA_HOME`; Prometheus's targets; the two meanings of `--until`; the count of selected emails |
| Corrected in `cluster status` | Lists of shards are labelled as ids. The upgrade's warning said that the rise waits for a commit, which `UpgradePlanner` does not. |

## The guides on a cluster, before release 0.5.0

A model that wrote none of the release followed the pages with a build of commit cc6cd2eb6: the README in a new clone and from the archive, and the guides on one machine.
That cluster had the example configurations with less memory and 6 shards, TLS on all ports but LMTP's, the `mailrewind` user, and an address for each node.

| Page | Verified by running it | Not verified |
| --- | --- | --- |
| README | `demo`, and "Try it by hand" | `bin/test`, the figures, limits and known issues |
| `install.md` | The archive and all of "Install the program"; steps 1 to 4; both refusals of an unprotected port; replacing a certificate, with a mismatched key in between, and the authority; SMTP with STARTTLS, LMTP, IMAP with TLS, and the refusal of a login without it | The unit under systemd (`systemd-analyze verify` passes), a heap of 8 GiB, several machines, the PROXY protocol |
| `undo.md` | `undo inspect`, `--unchanged`, a scope of one mailbox, `--skip` and `undo release`, a stage with its two filter versions, a wrong revision, the refusal of overlapping verdicts, pause and resume of a replayed undo, `--domain`, `--percent`, two open undos | A pause during a commit, overlapping undos, stopped shards, oversized mailboxes |
| `deleted-mail.md` | `mailbox deleted`, a restore with `--into` and its repeat, a helpdesk token, `--cancel-client` with a network, a purge, and cancelling a purge and an import | Most cases of the restore's table; the ages of release 0.1.0 |
| `cluster-backup.md` | With a directory: `create`, `verify`, `status`, a restore of one mailbox, and of the cluster onto emptied nodes with its undo history and new UIDVALIDITY | S3, `--at`, gaps, damaged objects, erasure, the other rows of "After a restore" |
| `scaling.md`, `recovery.md` | A rolling restart; adding, draining and removing a node; an emptied disk; `disk mark-restored` | A second node, `disk mark-moved`, `cluster resume`, a forced recovery |
| `upgrading.md` | On a local cluster of 0.4.0: `cluster restart`, the refusal of an undo before the rise, and an undo of older history after it | The loop for several machines, traffic during the upgrade, going back, and a full stop |
| `backup.md`, `user-filters.md`, `notices.md` | An export, its refusal of another mailbox, an import; the `sieve` commands, and `redirect` without a relay; a domain's subject in a preview | Dovecot, ManageSieve, and the limits |
| `benchmarks.md` | At small sizes: `bench undo` with both incidents, `merge`, `serve` with its five workloads, `re-execute`, `export`; the names of the result's fields but `read_changed` | `overload`, `commands`, the scripts in `bench/`, the Java benchmarks, and the workloads' percentages |

Compared with the source only: the placement in `coordinator.md` (`PlacementPlanner`, but not the table's figures), the alerts' delays and the kinds of warning in `monitoring.md`,
the 34 check names in `reliability.md`, and the conditions of a range's refusal in `undo-rules.md` (`WriteSet`).

**Corrected.** A large `COPY` that must start again gets `NO [INUSE]` once it has run for 1.5 s during an undo, or for 2 minutes. `undo report --unchanged` reads several shards at a time, and has a column `DETAIL`.
A restore omits notices. A session keeps 8 listings of a folder. Three kinds of warning and the delay of the `Incident` alert were missing. `cluster init` does not wait for starting nodes.
The install guide now says what to edit, and how to run without systemd. `bench undo --realistic` with 16 mailboxes reported a duplicate: the run had 199 `BYE`s and a saturated mailbox, and the generator repeated its `COPY`s.

All relative links and anchors in the repository's Markdown files resolve.

**B9 stays open** for the last column above, and for these gaps of the earlier tables:

- Not compared with the source: the other rules of `undo-rules.md`, the fence and log retention in `replication.md`, and the steps of an undo in `architecture.md`.
- Not run: the console in a browser, an alert that fires, an overload, the waits and evictions in `admin-api.md`, and the effect of most settings.
- Not measured again: the erasure times and the compression in `storage.md`, the speed and memory figures in `filters.md`, `protocols.md` and `resource-limits.md`, and `sizing.md`.
- Not checked this time: `incidents.md`, `rescan.md`, `migration.md`, `postfix-and-rspamd.md`, `outgoing-mail.md`, `what-users-see.md`, `passwords.md`, the design pages on the backup, the outbox, scan records and testing, and the two pages on performance.
