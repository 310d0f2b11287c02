# Testing the modules concurrently

CI took 22 minutes, because Maven's reactor tests a module only after its dependencies' tests: `raft`, `shard`, `server` and
`system-tests` ran one after another.

| Option | Verdict |
| --- | --- |
| More reactor threads | The dependency order remains. |
| `mvn install`, then one Maven per module | Rejected: checkouts would share the installed jars. |
| One Maven per module with `--also-make`, under a profile that compiles nothing | Chosen. Each costs about 7 s to start. |

The first run of `bin/test` took 10.5 minutes at a load of about 100 on 32 cores. The loss cases and the `control` and `upgrade`
fault tests then take 4 minutes together. They do not run beside `bin/test`, because their deadlines assume free processors.

`loss-cases.txt` was chosen by the scripts' names, and omits those that start an earlier release.
