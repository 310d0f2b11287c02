# Four faults in the first fixes of restores, imports and discards (rules-1 to rules-4)

**Found by** an independent tester (a model), before the release.

| Find | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| rules-1 | After a cancelled rename, a restore used the wrong folder for every later deletion. | Only a cutover's removal of the folder ended the alias, and a name on both timelines has none. | The alias ends at the first Cutover that cancels the rename. |
| rules-2 | A restore returned a message to the folder of a cancelled Move. | It used the live folder. | Until that Cutover, it uses the Move's source. |
| rules-3 | A later undo removed an imported email that an undo of 0.4.0 had kept. | The narrower exemption of rule 13 also applied to committed cancellations. | A cancellation with a rules version below 5 keeps the earlier exemption. |
| rules-4 | A second repair discarded a damaged email that the first had restored. | Only a discard that differed from the recorded verdict was verified. | Every discard is verified once the shard has an earlier repair. |

**Cost.** With an earlier repair, each replayed discard reads the header, and the body if the script tests it.

The rest of rules-2, and rules-6, are in [their own entry](rules-2-6-restore-after-undo-and-large-restores.md).

rules-5 was [fixed later](rules-5-family-slice-live-and-replayed-families.md). A live write found no equal email without a Message-ID, and follows 16 sources, while replay has neither limit.
In those cases the live mailbox returns a message that replay leaves in Trash, and `undo verify` lists the mailbox.

**Tests.** `RestoreSelectionTest`: `cancelledRenameEndsAtItsCutover`, `cancelledMoveIsNotFollowed`;
`AffectedFamiliesTest.laterUndoKeepsTheImportThatRulesVersion4Kept`; `DamagedDiscardTest.emailThatAnUndoRestoredIsVerifiedToo`; `history/rules_*.py`.
