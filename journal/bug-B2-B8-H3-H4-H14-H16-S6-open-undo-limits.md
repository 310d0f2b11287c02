# Open limits of the undo: B2, B8, H3, H4, H14, H16 and S6

**Found by** a model that read the project's records. **All are open, and no fix has been attempted.** Each script ran once with its
trigger, on a loaded machine, and exited with 1. The controls were not run.

| Id | What showed | Cause | Script in `bug-tests` |
| --- | --- | --- | --- |
| S6 | A sender's email had the header field of a notice | Mail is stored verbatim | `history/sender_imitates_notice` |

H3, a phase that exceeds 2 minutes on an overloaded machine, has no script. It needs every core saturated, which would disturb the
tests beside it.
