# H6, H15, W16, S3, S9: limits that remain

All were the developers' notes. The scripts are in `bug-tests/limits/`.

## H15, W16

See [the spool](bug-H8-H15-protocols-2-spool.md) and [header padding](bug-W16-header-padding.md).

## S3: a flood of small emails delays light users

**Open, without a script.** Its measure is a latency while the front-end's processors are saturated, which `bench overload`
produces and a script on a shared machine cannot judge. It was not measured again.

## S9

See [weak components](bug-S9-weak-components.md).
