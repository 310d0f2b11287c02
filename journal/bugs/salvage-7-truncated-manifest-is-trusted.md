# A salvage trusted a MANIFEST that was cut at the end of a record (salvage-7)

**Found** by an independent tester (a model), area recovery.

**How it showed.** After a forced recovery from such a checkpoint, 7 of 17 emails were gone.

**Cause.** The salvage rebuilt a MANIFEST only if a record was damaged. This one opened as an earlier state.

**Fix.** A MANIFEST that differs from the size or the checksum in the checkpoint's own manifest is not staged, so it is rebuilt.
A replica that saves its mail before a discard stages its checkpoint the same way, and now salvages one that does not open. That path has no test of its own.

**Tests.** `MultipleFaultTest.salvageOmitsATruncatedFileThatIsUsableOnlyIntact` failed with the fix disabled. `salvage_trusts_truncated_manifest.py` passes.
