# A family of over 16,384 messages loses its guard (guard-1)

`Guards.dropUnstorableGuard` ended the guard above `Guard.MAX_MESSAGE_COUNT`, which bounds the rows of one verb. The `COPY` that
exceeds the bound succeeds, so emptying the folder then removes the unopened email, without a notice.

`undo/large_family_loses_its_guard` shows it with 16,385 messages; with 16,384, one returns. With 32,768, a revert and a second
repair did not restore the email either. It takes a client that copies in a loop.

| Option | Result |
| --- | --- |
| Only refuse the `COPY` that exceeds the bound. | Not built: it does not cover a family that is larger before its guard starts. |
| Return one message when the guard is dropped. | Not built: one message too many, and a new clause in the rules and both models. |
| Guard only 16,384 of the messages. | Not built: replay sees the whole family, so it would differ from the live mailbox. |
| Never drop a guard, and refuse a `COPY` from a guarded family that has reached the bound. | Chosen. The rules lose a clause. |

One `COPY` can still double a family just below the bound, and an `APPEND` adds one message. A family that is larger when its guard
starts costs each verb one row read per message, and the verb that ends the guard one write per message (guard-2).
On a busy machine, a `STORE` took 0.55 to 1.0 s with 65,536 messages, and 10 to 21 ms on another email (9 runs). Two runs under more load got `BYE`.

Test: `GuardsTest.familyAboveTheCopyLimitKeepsItsGuardAndCannotBeCopied`.
