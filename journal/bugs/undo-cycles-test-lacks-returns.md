# `UndoCyclesIT` failed now and then after pending returns

**Found by** a full test run: an acknowledged `EXPUNGE` in Archive "lacks a verb".

**Cause.** The test was wrong. Unopened misfiled mail that is expunged in Archive now returns, which the history records as a `SetFlags` and a `Move`.
`CycleModel` expected an `Expunge`. Whether a run meets the case depends on where the cutovers fall.

**Fix.** The reference model decides whether each expunge returns the message, and the history must agree in both directions. The workload is unchanged.
A temporary workload with more moves to Archive met the case repeatedly, and passed nine of nine runs. A second reader (a model) found the test as strict as before.
