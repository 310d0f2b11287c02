# A jump of the clocks expired the backup

**Problem.** A one-node cluster's clock went 40 and then 80 days ahead for a minute. Every earlier instant was deleted. After the correction
the range lay wholly in the future, `backup create` returned at once with a lag of 0, and a restore right after it had 4 of 5 emails.

**Cause.** The cutoff came from the wall clock, and a run's `complete_ms` could only rise.

| Option | Result |
| --- | --- |
| Let `complete_ms` fall within the run | `--at` a later instant would silently stop at the first entry with a future time. |
| A retention clock at 1.1 times the monotonic one, as the shards have | It is also the lower bound of the backup's times, so an hour's jump would leave those 6 minutes ahead. |
| That clock at 1.01 times, and a new run after a step back | The first fix. The cost: a day's outage takes 100 days to make up. |

`backup create` also accepts no range that ends in the future.

**Second cause.** The retention clock was also the lower bound of the backup's times. While the clocks were behind, or after a first upload in the
future, those stood still: `backup create` timed out, and `--at` included later mail. `history/backup_uses_time_of_other_clock` shows it.

| Option | Result |
| --- | --- |
| Drop the lower bound only | Shortening the "future" runs would destroy the true history, and new checkpoints would look expired. |
| Mark the runs that began behind the retention clock | After an outage that clock is behind too, and misses the step. |
| Refuse every instant in two runs | A minute at 40 days ahead would block `--at` for 40 days. |
| **Expire by uptime alone, never shorten a run, and record each run's pauses** | Chosen. Only an instant that the clock showed twice is refused. |

Instants are those of the cluster's clock: while it was an hour behind, `--at` selects an hour later than the true time.
