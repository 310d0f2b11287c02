# H6, H15, W16, S3, S9: limits that remain

All were the developers' notes. The scripts are in `bug-tests/limits/`.

## H15, W16

See [the spool](bug-H8-H15-protocols-2-spool.md) and [header padding](bug-W16-header-padding.md).

## S3: a flood of small emails delays light users

**Open.** `small_email_flood_delays_light_user.py` shows it: under deliveries of 8 KB at three times the capacity, a light user's p99 was 856 ms, on a
shared machine. No fix was tried for this release. Two earlier attempts were measured: turns with early refusals for small emails cut the successes to a
third, and a limit on running commands met the goal for small emails but raised the light user's p99 under large ones to seconds.

## S9

See [weak components](bug-S9-weak-components.md).
