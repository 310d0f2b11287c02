# The local cluster launcher

Fault tests kill, freeze and wipe local nodes, and then expect `cluster status`, `start-node` and `down` to work.

**Finding a node's process.** A pid file goes stale after SIGKILL, can name a reused pid, and in a container without an
init process names a zombie that `kill -0` reports as alive. The launcher instead looks for the node's configuration file
in the command lines of the running processes. A zombie has no command line, and nothing needs cleaning up.

**Frozen nodes.** A stopped process still completes TCP handshakes, so a connect timeout does not notice it, and a request
timeout short enough to notice it would break `filter test` over a long window. A request therefore has no time limit, but
after each second the command line asks that node's `/healthz`, and moves to the next node when it gets no answer in 3 s.
`cluster down` sends SIGKILL at once to a process in the stopped state, which cannot handle SIGTERM.

**Configuration errors.** A bad file must be refused with its key and line, also when two keys conflict (an exposed port
without TLS). Jackson creates a record after it has read the whole object, so its error position is the end of the
section. The reader binds SnakeYAML's node tree, which has a line for every key, to annotated records. The same
annotations generate docs/reference/configuration.md.

**Collector.** Nodes use G1 with a 20 ms pause goal. [undo-throttle.md](undo-throttle.md) compares it with ZGC;
`MAILREWIND_NODE_JAVA_OPTIONS=-XX:+UseZGC` selects that.

**Start time of a command.** `undo status` against a running cluster, three alternating runs on a 32-core VM with a load
average of 55:

| JVM options | Elapsed | User CPU |
| --- | --- | --- |
| None | 1.61-1.79 s | 2.9-3.2 s |
| C1 only | 1.26-1.41 s | 1.5-1.6 s |
| C1 and a class data sharing archive (chosen) | 1.00-1.12 s | 1.2 s |

An AOT cache (`-XX:AOTCache`) saved about another 0.3 s in an earlier trial, but took 7.8 s to create after each build. Most
of what remains is picocli's reflection over all subcommands.
