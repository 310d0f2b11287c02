# A sender's header field marked imported mail as deleted (operator-13)

**Found by** an independent tester (a model), in the area operator.

**How it showed.** An mbox email with the sender's `X-Status: Delivered` was imported with `\Deleted`, and the next CLOSE removed it.

**Cause.** `MboxFlags` made a flag of every D, R, A, F and T in `Status` and `X-Status`, beside the mail client's own field.

**Fix.** Thunderbird's or Takeout's field alone counts if it precedes every `Received` field. Otherwise the last `Status`
and `X-Status` count whose values a client would write, and a lower `X-Mozilla-Status` cannot set `\Deleted`. A sender's
exact `X-Status: D` in a file of mutt or Dovecot cannot be told from the client's. No cost.
This rule caused [backup-8](backup-8-stale-thunderbird-field.md), whose fix narrows it.

**Test.** `SourceReadersTest.onlyTheMailClientsFieldsSetFlags`.
It failed without the fix, and the tester's script now exits with 0.
