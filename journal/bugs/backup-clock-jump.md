# A jump of the clocks expired the backup

**Problem.** A one-node cluster's clock went 40 and then 80 days ahead for a minute. Every earlier instant was deleted. After the correction
the range lay wholly in the future, `backup create` returned at once with a lag of 0, and a restore right after it had 4 of 5 emails.

**Cause.** The cutoff came from the wall clock, and a run's `complete_ms` could only rise.

| Option | Result |
| --- | --- |
| Let `complete_ms` fall within the run | `--at` a later instant would silently stop at the first entry with a future time. |
| A retention clock at 1.1 times the monotonic one, as the shards have | It is also the lower bound of the backup's times, so an hour's jump would leave those 6 minutes ahead. |
| **That clock at 1.01 times, and a new run after a step back** | Chosen. The cost: a day's outage takes 100 days to make up. |

`backup create` also accepts no range that ends in the future.

**Left open, from reading.** While most clocks are behind, the backup's time stands still above the cluster's, so `backup create` waits, and `--at`
cannot separate the entries of that time. The same holds after a jump ahead, for 1% of its duration, and if the first run began in the future.
