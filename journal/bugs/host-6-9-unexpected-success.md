# Commands succeeded with an unexpected effect (host-6, host-9, web-1)

**Found by** independent testers (models). Each test is in `OperatorMistakesIT`, and fails with 0.3.0.

| Case | Fix | Rejected |
| --- | --- | --- |
| `alias add` replaced a mailbox | It needs `--replace`, and then names the previous one. The shard repeats the check for concurrent requests. | A new default for `PUT`: provisioning programs rely on its replacement. It returns `previous_mailbox`. |
| `*@domain` was stored as a literal address | Any alias with `*` is refused. | |
| `mailbox delete` counted 0 messages | From feature level 4, the operation's stored count is 1 plus the messages. Earlier records, which hold 1, still read as 0. | Counting in the command line: `operation list` would stay wrong. |
| A purge of a mistyped folder matched nothing | The dry run returns `folder_exists`, and the command warns. | A refusal: it would stop a nightly loop at the first user without that folder. |
| A cancellation or revert outside the scope was committed | The API refuses it. | A check in the coordinator's state machine: operations and scopes never change, so there is no race. |
