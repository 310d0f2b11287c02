# `PicocliUpgrade` stays

It was to be removed if the command line starts as fast without it. These are the means of ten runs of
`mailrewind mailbox list --help`, in three alternating rounds, each variant with its own AOT cache.

| | CPU time (ms) | Wall time (ms) |
| --- | --- | --- |
| With | 827, 792, 771 | 886, 1,364, 2,204 |
| Without | 891, 921, 853 | 1,232, 2,214, 2,013 |

Without it, a start takes 8 to 16% more CPU time. The machine was overloaded, so the wall times show nothing. An earlier
measurement of `mailbox list` agrees ([serving-default-settings.md](serving-default-settings.md)).
