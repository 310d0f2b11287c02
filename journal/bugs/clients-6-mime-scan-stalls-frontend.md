# clients-6: BODYSTRUCTURE of one email froze IMAP for other users

**Found by** an independent tester (a model), area clients.

**How it showed.** Six sessions fetched the structure of a 45 MB email with 98 nested, similar boundaries. Another user's
NOOP took up to 7.5 s.

**Cause.** The scan compares each line that starts with two hyphens with every open boundary, and never gave up its carrier
thread.

**Fix.** The scan reports its progress at every part and every four compared lines, and IMAP gives up its thread there when
a time slice has ended. It now sleeps instead of yielding, and `SlicePacer` lengthens the pauses so that all long commands
together, searches included, get three quarters of the carriers.

**What failed.** With `Thread.yield` the script still measured 2.2 s. Pacing with a yield whenever no pause was due gave 2.4
to 19 s. A thread dump showed why: two carriers ran two threads that yielded again and again, while four runnable threads,
the NOOP's among them, waited in other queues of the scheduler.

**Cost.** A long search or scan pauses for at least 20 microseconds, plus the timer's delay, per millisecond.

**Test.** `MimePartTest.scanOfManyHyphenLinesReportsItsProgress`, `SlicePacerTest`.
The first failed without the progress calls. No Java test shows the scheduler's starvation; the script does, and now measures 0.4 s.
