# A family of over 16,384 messages loses its guard (guard-1, open)

`Guards.dropUnstorableGuard` ends the guard above `Guard.MAX_MESSAGE_COUNT`, which bounds the rows of one verb. The `COPY` that
exceeds the bound succeeds, so emptying the folder then removes the unopened email, without a notice.

`undo/large_family_loses_its_guard` shows it with 16,385 messages; with 16,384, one returns. With 32,768, a revert and a second
repair did not restore the email either. It takes a client that copies in a loop.

| Option, none tried | Cost |
| --- | --- |
| Refuse the `COPY` or `APPEND` that exceeds the bound. | It does not cover a family that is larger before its guard starts. |
| Return one message when the guard is dropped. | One message too many, and a new clause in the rules and both models. |
