# Checking the upgrade to 0.4.0

The runs used de778689, and those marked "fixed" added the fix of [upgrade-1](../bugs/upgrade-1-level-4-values-in-old-logs.md). They shared four
busy cores, so they say nothing about speed.

## Data of earlier releases

Each run filled 14 mailboxes with folders, flags, keywords, copies, bodies of up to 16 MB, an alias, a quota and deleted mailboxes. It committed
a filter repair, a cancelled purge and deletion, and a cancelled client, with random user commands between them. Then it stopped every node,
and started this release. All mailboxes were compared through the admin API, and five also by `FETCH` and `SEARCH`, because a fetch changes what an undo does.

| Release | Stops | Compared items | Differences | `undo verify` passed | Messages after a restore of the backup | Differences |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | SIGKILL; SIGTERM (fixed) | 574 each | 0 | 12 of 12 each | 507 each | 0 |
| 0.2.0 | SIGKILL; SIGTERM (fixed) | 575 each | 0 | 12 of 12 each | 507 each | 0 |
| 0.3.0 | SIGKILL; SIGTERM | 581 each | 0 | 12 of 12 each | 510 each | 0 |

After the upgrade each run made two undos that span it, reverted the three old ones, repaired again, ran `mailbox deleted` and `mailbox restore`,
and restored the backup into a new cluster, where it reverted the last undo.

The same seed on this release alone was the control for the SIGKILL runs, by folder and subject after each undo. From 0.3.0, one message differed after the old
release's cancellation, and none after that was reverted. From 0.1.0 and 0.2.0, up to three of 11 mailboxes differed. Most differences began before the
upgrade, under the old rules, and then changed which message the random user chose. One began afterwards: the last repair put an email into INBOX,
and the control into Trash. It was not traced to a rule.

## Rolling upgrade from 0.3.0

| `fault-tests/run upgrade --during` (fixed) | Acknowledged writes | Folder reads | Violations |
| --- | --- | --- | --- |
| `idle` | 63,232 | 37,301 | 0 |
| `rewound` | 69,400 | 35,201 | 0 |
| `replaying` | 65,434 | 34,793 | 0 |
| `replayed` | 82,411 | 37,967 | 0 |
| `committing` | 69,760 | 34,308 | 0 |

Two more runs used the guide's loop under SMTP and IMAP traffic, with `stop-node` and `start-node` in place of systemd, and with an open undo. They tried
the new features with one, two and three upgraded storage nodes, took every node back to 0.3.0, and upgraded again. None of 3,471 and 5,804 (fixed)
acknowledged messages was missing or duplicated. The first run and an abandoned third found upgrade-1.

| In the mixed cluster (fixed) | Result |
| --- | --- |
| A second undo, a stage, `--rescore`, `--allow-unavailable`, `sieve`, restores, imports, incidents | HTTP 503 |
| A helpdesk token with domains | Shows a mailbox; the trace and the deleted mail get 503 |
| Backup | Uploads nothing, and `backup create` times out without naming the upgrade |
| `PUTSCRIPT` | `BYE (TRYLATER)`, which says that the change may have been applied, although it was not sent |
| Logins, socketmap | Work. Login proofs begin at level 4. |
| A cut link from an upgraded front-end | Relayed by another upgraded node, also to an old one. With none, `NO [UNAVAILABLE]`. |

The three columns of `released-schema.properties` equal the descriptors that `protoc` builds from the three releases, for all 111 types. The latest level needs no
column. `ReleasedSchemaTest` now fails if a level is added without the previous one's. No released field has changed its type or number.

## The manual of 0.3.0

No command, option, configuration key, route or alert is gone. 109 commands and 5 API queries ran against both releases, and their exit codes and JSON were
compared. No field of a successful result is gone, nor any of 97 metrics with their label names. These differences had no upgrade step, and now have one:

- An alias with `*`, and a cancellation outside the undo's scope, are refused.
- `operation list` has imports and restores, and `undo report --unchanged` has `not-rescanned`.
- `--until` includes its instant, `spamtest` scales differently, and `scanner.concurrency` has another default.
- There are 11 new notice phrases, not one.

## Changed tests

| Test | Finding |
| --- | --- |
| Six `CommandsTest` cases at level 3 | Unchanged there, but level 4 had lost them. Two now run at both levels. Four assert that undos take turns, which level 4 ends. |
| `AtomicCopyTest` | As strict: it tests both sides of the new limit of 15. |
| cbc58d27 | Adds a rule and its mutation case. The caught `IndexError` counts only while a rule is disabled. |
| `UndoPropertyTest` | **Weaker.** a998071c cut `storeMatchesModel` from 10,525 histories to 2,500; 0.3.0 had 10,500. All 10,525 pass, in about 9 minutes of CPU time, and `.ci/run` now runs the omitted seeds. |
| `GuardedDeletion` (e18dfdd6) | Right, and allows both results only for an overlap. It had no case in `CheckerTest`, and now has three. |
| The model's `restore` step | Selects as the product does. The five earlier examples keep their results, and `check_invariants.py` keeps the wider selection. |
