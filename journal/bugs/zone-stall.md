# zone-stall: writes waited 2.5 s after a zone was killed in a commit (open)

**Found** in [the full-size run](../design/where-the-time-goes-0.5.0.md) of fc21ce9a. Ten of 40 storage nodes were killed within about 1 s of the commit's start. For about half a second, the slowest 1% of the
requests that started took over 1.4 s, and the slowest write 2.5 s. One command was refused and four connections closed. No mailbox was wrong. Release 0.4.0 had a slowest write of 1.05 s in
the same test, and closed none. Each is one run.

**Cause:** not traced. A guess is that a new leader first applies a longer backlog of cutovers, since the commit now runs faster. It has no script, and no fix has been tried.
