# Rescans failed on a current rspamd, and committed verdicts that a scan would not give (assumptions-10, -11, -12, rescore-sample, stale-scan)

**Found by** independent testers (models).

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| assumptions-11 | Every rescan got HTTP 504 from rspamd 3.9 and later. | The module displaced autolearning with a learning request that fails, and from 3.9 on that fails the scan. | Up to 3.12 it withdraws the request, which leaves autolearning off. From 3.13 on it hooks `lua_bayes_learn`. If no hook controls a classifier's `autolearn`, it refuses the rescan and names the remedy. |
| assumptions-10 | A rescore dropped the fields of mail from a gateway. | `external_relay` had replaced the client, and the record has the request's. | A scan whose client, login or recipients were replaced records no symbols. |
| assumptions-12 | A rescore omitted the negative scores of a group with `min_score`. | The offset symbol exhausted the minimum. | The offset leaves those groups out, and an email with one of their symbols is scanned. |
| rescore-sample | A new rule exempted 1 of 61 emails, and the sample missed it. | Only the sample could show that more than weights had changed. | The record has a digest of the rules and local maps. An email whose digest differs, or that has none, is scanned. |
| stale-scan | A revised filter was committed with scans from before rspamd's last correction. | The revision kept the answers. | From feature level 5 each repair scans anew. |

**What failed.** The suggested `learn_condition` cannot be added by the module: rspamd parses its classifiers before it loads any Lua file, and keeps a reference to the
condition. From 3.13 on, a learning request sets a flag that Lua cannot clear. Keeping a revision's answers while the digest is equal was rejected, because the digest
omits weights and remote data, and the coordinator cannot ask the scanner.

**What remains.** DNS, statistics and the maps of rspamd.com are outside the digest: those maps change daily, so including them would turn every rescore into a rescan.

**Cost.** A revised filter repeats the rescan. Mail that the earlier module recorded is scanned, and so is all mail from before any change of a local map.
Each worker checks its maps' files once a second. The digest is field 9 of `ScanRecord`, outside the reserved range, because the module decodes only one-byte tags.

**Tests.** `RelayGuideIT`: `rescoreScansAfterARuleOrAMapHasChanged`, `rescoreScansAnEmailWhoseClientWasReplaced`, `revisedRepairScansAnewAndAppliesItsFilter`. CI has rspamd 3.4, so
`delivery/current_rspamd_fails_every_rescan.py` and `delivery/rescore_drops_score_of_group_with_minimum.py` were run by hand on a build of 4.3.5. There a rescan
trained nothing with either form of `autolearn`, while an ordinary scan did. The path for 3.9 to 3.12 rests on their source alone.
