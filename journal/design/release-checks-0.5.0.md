# Checks of release 0.5.0

All ran on candidates between 8675a44b1 and 159df17a5, on a shared machine whose load average was mostly 100 to 360. [The campaigns and the promise check](fault-campaign.md#release-050),
[one machine](one-machine-0.5.0.md) and [the full size](where-the-time-goes-0.5.0.md) have their own entries.

## Bug tests

Of 907 cases, 875 passed in their last run, 28 were expected failures, and 4 have no result. **They did not all run on the final code:** `delivery/` and a part of `history/` ran at 8675a44b1, and `imap/`, `operator/`, `recovery/`, `replication/`,
`storage/` and `undo/` at 688b2f326, before the fence changed. CI runs the loss cases on each commit. Most nodes had only the C1 compiler.

| Cases | First result | Then |
| --- | --- | --- |
| Three that need rspamd 3.9 or 3.10 | Not run | Neither Debian 12 nor conda-forge has it. |
| `crash_of_all_nodes_delays_service`, an expected failure | It exceeded the runner's 500 s. | Not repeated |
| `runbook2_local_cluster_loses_its_seeds` | **Regression** of [the undone H10 rule](../bugs/H10-abandoned-replicas-serve-old-mail.md) | Fixed |
| Two `undo/paged_copy_*` | `NO [INUSE]`, which the manual allows | They now check that nothing was copied, and retry, as for `EXPUNGEISSUED`. A second reader (a model) accepted that. |
| Five in `history/`, `sigterm_drops_admin_request` and `small_email_flood_delays_light_user` | Failed, on a time limit or an unavailable mailbox | Each passed its one further run, on a less loaded machine. Their logs were kept, but only that of `sigterm` was read: its 100 hashes outlasted the 20 s. |
| About 130 in `history/` | Not run: timeouts, set-up errors, and ports that killed scripts' nodes still held | The first run had 11 jobs at a load of 360, and was stopped. The runner now ends a case's processes. |

## Earlier releases

An independent tester (a model) ran these at 8675a44b1, with the real old programs, and found [migrate-1 and -2](../README.md#bugs), which are fixed.

| Check | Result |
| --- | --- |
| The data of 0.1.0, 0.2.0, 0.3.0 and 0.4.0, alone and in a chain | No difference in mail, flags, UIDs or folders. Their undos revert. |
| Reverts of undos by 0.1.0 to 0.3.0 | They differ from the old release's own in a quarter to a third of the mailboxes, because today's rules apply. A sample showed no loss. |
| Backups of 0.4.0, also within an undo | Only the documented differences |
| A rolling upgrade from 0.4.0 with traffic, kills and queued outgoing mail | Each of 1,083 emails was stored or relayed once. In another run the relay refused 29 rejections below level 5, and those emails were dropped, as in 0.4.0. |
| 86 commands of the 0.4.0 manual | The same exit statuses, and no JSON field or metric removed |

Not run: S3 stores, rspamd's old module, Postfix's settings, the systemd unit, and a partition during the upgrade. A stored script with 420 wide `:regex` ranges exceeds a new limit, so its mail goes to INBOX.

## imaptest

The manual has the results at 3d2dfec82. An earlier run's "Missing keyword" is probably a `STORE` that adds an unused keyword only to its own session's `FLAGS`.
To explain "only N of M messages", a proxy timed the checkpoints of 4 clients for 180 s:

| Load | Failed checkpoints | With no operation during a checkpoint |
| --- | --- | --- |
| None | 0 of 175 | |
| Deliveries | 6 of 176 | 0 of 175 |
| Deliveries and undos | 2 of 175 | 0 of 173 |

Each failed checkpoint overlapped a delivery or an undo that had not been acknowledged.

## Other checks

- The soak test ran four cycles at 7c2cdd57f. A storage node's live heap was flat, but at 136 MiB against 97 in 0.4.0; the cause was not examined.
- A model that wrote none of the code followed the README in a fresh clone and from the archive, and the install guide without systemd.
- `LargeUndoIT` passed with the default request timeout of 2 s.
- All 16 seeded bugs apply again, and seven were refreshed for that. **None was run on this release's final code.**
