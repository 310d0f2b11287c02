# An open limit of the undo: S6

**Found by** a model that read the project's records. **It is open, and no fix has been attempted.** Its script ran once with its
trigger, on a loaded machine, and exited with 1. The control was not run.

| Id | What showed | Cause | Script in `bug-tests` |
| --- | --- | --- | --- |
| S6 | A sender's email had the header field of a notice | Mail is stored verbatim | `history/sender_imitates_notice` |

B2, B8, H3, H4 and H14 now have their own files.
