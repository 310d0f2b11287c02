# A reinstated notice lost `$UndoNotice`

**Problem.** A notice is purged, an undo cancels the purge, a client lists the notice, and the cancellation is reverted. The purge is in
force again, so the `Fetch` names a missing message, and rule 5 reinstated it in Junk without flags. The manual tells users that a notice
without the keyword is forged, and no client can add it. `RuleDetailsTest.reinstatedNoticeKeepsItsKeyword` reproduces that.

**Fix.** A message that rule 5 supplies, by reinstatement or substitution, gets the keyword if the live message has it. That covers copies
of a notice too. The Python model has no notices; its Java port has the same clause.

| Option | Why not |
| --- | --- |
| Never reinstate a notice | A listed message would vanish, against invariant 2. |
| Reinstate with all live flags | Flags of cancelled verbs would return. |
