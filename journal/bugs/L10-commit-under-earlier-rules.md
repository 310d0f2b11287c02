# L10: after an upgrade, undos still applied the earlier release's rules

- **Found by:** the developers, who documented it as a limit.

## An undo that was open during the upgrade

- **Symptom:** an undo that was replayed before the feature level rose committed under rules version 1 or 2, which lose mail in known cases.
- **Cause:** a shard fixes the rules version when the replay begins, so that the commit applies what was previewed.
- **Fix:** from feature level 3, `undo commit` refuses such a replay and asks for `undo replay`, with which every shard adopts the present
  version. An `undo run --yes` replays again by itself. The fault tests' operator follows the new procedure after an upgrade.
- **Tests:** `CommandsTest.replayFromBeforeTheUpgradeMustBeRepeatedBeforeTheCommit`, `runRepeatsAReplayFromBeforeTheUpgradeByItself` and
  `RepeatReplayTest.repeatedReplayAdoptsThePresentRules`, which failed without the fix.

## Verbs before an earlier release's cutover

- **Symptom:** on 0.2.0, misfiled mail moved to `Deleted Items` and an unrelated undo committed. The repair after the upgrade left the mail there.
- **Cause:** rule 12 chose the version by position alone, so that an empty repair changes nothing.
- **Fix:** the version is chosen per email. One that a version 3 repair affects replays under version 3 from there on: its delivery gets other folders
  than without that repair, a verb on it is newly cancelled, or an older repair that covers it is reverted. Without such a repair nothing differs, so old
  undos keep their results, also when the same filter runs again. Reverting an old undo and repeating it gives the present rules' result. That includes a commit that began
  before the rise, which must finish under its own version.
- **Rejected:** version 3 for all verbs after a new repair's start. Cancelling one purge would then change mail that an old undo had settled.
- **Found on the way:** `ReplayPropertyTest` (seed 18,534) showed that a forwarded verb of release 0.1.0, which has no mark, could now meet a spare message
  and trade folders with it. It no longer does. After that, 150,000 seeds passed.
- **Cost:** a new repair over an old one's range runs the old filter too, and keeps 64 bytes per affected email.
- **Tests:** three tests in `RuleDetailsTest`, whose five cases failed without the fix, and `RULE_12_UPGRADED_EMAILS` in the reference model.
  `verbs_before_old_cutover_keep_old_rules.py` exits with 0. The fault checker no longer requires a deletion before a version 1 cutover to hold once a version 3 undo has committed.
