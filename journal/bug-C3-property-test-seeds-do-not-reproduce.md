# The seeds of UndoPropertyTest do not reproduce (C3)

**Found by** the developers, after a search for a missing rule had failed. **The source is located, and not fixed.**

**How it shows.** Two runs of the seeds 1 to 12 made 1,742 and 1,785 deliveries, with 5 and 9 leader changes. A failure's
seed may therefore pass alone, and each run of CI explores partly new histories.

**Cause.** `Scenario.interfere` draws from the scenario's one `Random` after each task of the undo engine. With that call
removed, two runs in separate JVMs had identical counts for all 31 kinds of event, so the generator, the model and the store
are repeatable otherwise. By the code, the number and order of the tasks depend on when the shard's threads queue them, and
one extra draw changes every later choice. That last step was not measured.

**Why it stays.** A fix must run the shard's request and apply threads in the test's own scheduler. Without the interference,
the test would lose its writes during replays and commits, and its leader changes. A failure is still a real difference
between the store and the model; its message holds the mailbox's history.
