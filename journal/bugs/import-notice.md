# An earlier notice kept the subjects of a cancelled import

**Problem.** Mail was imported into the wrong mailbox, expunged, and restored by `--cancel-client`. That undo's notice listed the subjects and
senders, and stayed after the import was cancelled. Only the cancelling undo's own notice withheld them.

| Option | Result |
| --- | --- |
| Render the earlier notice again without them | An email's bytes must not change, and follow-up notices are stored as bytes. |
| Remove the earlier notice with the import | It would take the user's own records along, and make a notice's family depend on others. |
| Never describe an imported email | A migrated user's notices would list little for years. |
| **Withhold the description while the import's `Append` is retained** | Chosen. It replaces the record's `revoked` field, and covers follow-up notices. |

The cost: for one retention window after a migration, notices and reports only count the migrated messages. The model has no notices, so it is unchanged.

Test: `RestoreIT.earlierNoticesDoNotDescribeACancelledImport`.
