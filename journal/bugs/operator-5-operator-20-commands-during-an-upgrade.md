# operator-5 and operator-20: commands that an upgrade must refuse

**Found by** an independent tester (a model), in the operator's tools.

**Symptoms.** With the coordinator's leader still on 0.1.0, the new command line started an undo, which ran under rules version 1 and left
mail lost, and an import (operator-5). An undo that was open could take a repair with `regex`; after going back to 0.1.0, every delivery
failed (operator-20).

**Causes.** Only an upgraded coordinator leader refused an undo. The command line took an upgraded node's 503 as a reason to try the next
node, so it sought out the old one. The check of a script's level was only in `filter set`.

**Fix.** `Backend.checkUpgradeFinished` guards undos, purges and both import routes on every upgraded node, and
`Backend.checkFilterAvailable` guards filters and repairs. The command line reads the level before an undo, purge or import, which also
covers the purge that reached an old node. Not failing over after the refusal would not suffice: the first node asked can be an old one.

**Cost.** One more status request per such command. The new command line cannot start these commands on a cluster that still runs an
earlier release; that release's command line can. An old node that is called directly still accepts them.

**Tests.** `MixedReleaseIT`, from 0.1.0 and 0.2.0; all three cases failed without the fix. `upgrade_accepts_undo.py` and
`upgrade_repair_activates_new_extension.py` in `bug-tests/operator` exit with 0.
