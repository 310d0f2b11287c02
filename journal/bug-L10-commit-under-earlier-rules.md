# L10: an undo that was open during an upgrade committed under the earlier rules

- **Found by:** the developers, who documented it as a limit.
- **Symptom:** an undo that was replayed before the feature level rose committed under rules version 1 or 2, which lose mail in known cases.
- **Cause:** a shard fixes the rules version when the replay begins, so that the commit applies what was previewed.
- **Fix:** from feature level 3, `undo commit` refuses such a replay and asks for `undo replay`, with which every shard adopts the present
  version. An `undo run --yes` replays again by itself. The fault tests' operator follows the new procedure after an upgrade.
- **What remains:** a commit that began before the rise finishes under its version, and the verbs before such a `Cutover` always replay that way.
  Otherwise an empty repair would change mailboxes. Reverting the undo and repeating it does not lift that.
- **Tests:** `CommandsTest.replayFromBeforeTheUpgradeMustBeRepeatedBeforeTheCommit`, `runRepeatsAReplayFromBeforeTheUpgradeByItself` and
  `RepeatReplayTest.repeatedReplayAdoptsThePresentRules`, which failed without the fix. There is no script, and the fault tests' upgrade suite was
  not run for this change.
