# The target scale is not demonstrated (B11)

**Found by** the developers. It is a missing measurement, so no script can show it.

The full-size runs had 200-byte bodies, where the target is 60 TB on 40 nodes. No front-end has held 100,000 sockets.

**Why it stays open.** The test machines allow 20,000 open files per process, and their disks hold a small fraction of 60 TB. No change to the product
removes either limit. [The idle connection measurements](../design/idle-connections.md) cover 100,000 sessions without sockets, and 100,002 sockets on six front-ends. The manual
labels its sizing as a calculation.
