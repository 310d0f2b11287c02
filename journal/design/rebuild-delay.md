# `rebuild_delay` counts across elections

**Problem.** Each new leader of the coordinator restarted the delay. After a zone's loss and one reboot, the rebuild ended after 125 s with 75 s configured.

| Option | Verdict |
| --- | --- |
| Log the time at which a node went down | Raises the topology's epoch at every restart, and counts an outage of the whole cluster as silence. |
| The leader sends the silences with its heartbeat responses, and the nodes return them to its successor | Chosen. The successor takes the minimum, because a node that was cut off returns old values. |

**Limit.** If every storage process restarts, the delay starts again.
