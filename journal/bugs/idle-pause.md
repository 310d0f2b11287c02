# idle-pause: other programs could pause a node during an undo

- **Found by:** the developers, who [started busy loops](../design/idle-workers.md) in a node's scheduling group.
- **Cause:** those starved a `SCHED_IDLE` worker for which a safepoint waited. The thread that would have taken the policy back was stopped at that safepoint too.
- **Fix:** workers get the policy only while the node is the only process in its cgroup of the CPU controller. That is checked every 50 ms while they run.
- **Cost:** a node that is started from a shell, or in a container with an init process, has the pacer of 0.4.0. The full-size figures were measured with `SCHED_IDLE`, so repeating them now needs a cgroup per node.
- **Test:** `SchedulingGroupsTest` covers only the reading of the cgroup's files. No run under systemd was made, and the pause was not provoked again.
