# wire-6, wire-7: two valid IMAP commands were refused

- **Found by:** an independent tester (a model), area clients, without a script.

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| wire-6 | `RENAME a/b a` got `ALREADYEXISTS` | In alphabetical order, `a/b/b/c` took the name `a/b/c` before that folder had left it | From feature level 3, a rename to an ancestor takes the shorter names first |
| wire-7 | `APPEND` with the time 23:59:60 got `BAD` | `java.time` has no leap second | It is stored as the second before |

Both cases of `UnusualArgumentTest` failed without their fix. They were not run on a cluster.
