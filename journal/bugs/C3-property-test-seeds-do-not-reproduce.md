# The seeds of UndoPropertyTest did not reproduce (C3)

**Found by** the developers, after a search for a missing rule had failed.

**How it showed.** Two runs of the seeds 1 to 12 made 1,742 and 1,785 deliveries. A failure's seed could pass alone, and each run
of CI explored partly new histories.

**Cause.** `Scenario.interfere` draws from the scenario's one `Random` after each task of the undo engine, and two things changed
those tasks in real time: the engine's timers, and the shard's maintenance, which folds a staged cutover every 200 ms in
competition with the engine.

**Fix.** A timer's task runs only while the engine is idle. That alone left 13 of 40 seeds different. The test now also stops the
maintenance timer, and runs the maintenance to its end at random points.

**Check.** A temporary trace recorded every draw, request and proposal. Two runs of the seeds 1 to 60, in separate JVMs on an
overloaded machine, gave identical traces. No test in CI repeats this.

**The search limit stays at 150,000 histories.** It ends at the first history that needs the rule, and the test then runs that
seed with every rule. Since the seed repeats, each rule is compared with the store in at least one history that depends on it.
