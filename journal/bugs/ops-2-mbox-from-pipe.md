# An mbox import from a pipe imported nothing (ops-2)

**Found by** an independent tester (a model), area operator's tools.

**How it showed.** `--mbox /dev/stdin` exited with 0 and left the mailbox empty.

**Cause.** `MboxFile` maps the file's size, which is 0 for a pipe.

**Fix.** Anything but a regular file is refused. The import reads its source several times, so a pipe would need a temporary copy of the mail.

**Test.** `SourceReadersTest.refusesAnMboxThatIsNotARegularFile` failed without the fix. `operator/mbox_import_from_pipe_imports_nothing` passes.
