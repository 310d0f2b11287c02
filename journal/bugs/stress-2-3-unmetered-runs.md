# stress-2, stress-3: parts of a script's run were not metered

- **Found by:** an independent tester (a model).
- **Symptom:** long `mailboxexists` names ended the leader (stress-2). `set :quoteregex` in a script included 64 times ran for many minutes (stress-3).
- **Cause:** only comparisons counted steps, and only the email's parts and run-time keys counted memory.
- **Fix:** from feature level 5, `UserRun` limits one delivery across its includes. Steps now cover each pass over a script, expansions, flags,
  header scans, decoded fields, body transforms, `:is` and `:count`, captures, the compilation of run-time patterns and mailbox lookups.
  Memory covers variables, captures, flags, expansions and tested names, and an included script releases its own. The counts of
  `mailboxexists` and `duplicate` tests and the size of the result bound the logged command.
- **Also found:** `global` copied its set at each command, and `body :content` compared each part with each type.
- **Rejected:** a heap-dependent memory limit as a runtime error, which 0.4.0 had: a leader and a replaying follower could disagree.
- **Cost:** a script beyond a new limit files into INBOX. An undo of deliveries from before the upgrade uses the old limits, so a
  script like that of stress-3 can still make it slow.
- **Tests:** `UserFilterLimitTest`, and the seeded `CostlyScriptTest` under a heap of 128 MiB. In 528 generated cases, 8 million steps took at most
  0.37 s of processor time once the code was compiled, and 0.69 s before.
