# A node of 0.2.0 led a recovered shard and reused UIDs (salvage-1)

**Found** by an independent tester (a model), area recovery.

**How it showed.** During an upgrade, a shard was recovered from its only upgraded replica. Emptied nodes of 0.2.0 rejoined, and new mail
got the UIDs of lost mail.

**Cause.** The survivor awaited level 3 for its gap, but meanwhile promoted the other replicas and handed over to the preferred leader.

**Fix.** Below level 3, the leader of a recovered shard promotes no learner (`StateMachine.allowsPromotion`). Refusing only the transfer
would still let an old voter win an election. Adding no replica at all would leave one copy, and the other nodes would not become ready.

**Cost.** The survivor is the shard's only voter until the level rises. The shard serves nothing in that time anyway.

**Tests.** `MultipleFaultTest.survivorStaysTheOnlyVoterUntilItsStateAllowsAPromotion` failed with the fix disabled.
`old_peer_reuses_uids_after_recovery.py`, which also covers the shard's condition, passes.
