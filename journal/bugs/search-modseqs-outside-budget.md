# A search's MODSEQs were outside the memory budget

- **Found by:** a model, as a lead from reading the code.
- **Symptom:** a `SEARCH` with `MODSEQ` ran although the budget was spent, and took up to 64 bytes per match in each session. No heap was seen to run out.
- **Cause:** `FolderSearch` kept its table of MODSEQs without a reservation.
- **Fix:** the command's reservation covers it, and the search gets `NO [UNAVAILABLE]` if that cannot grow.
- **Test:** `CommandMemoryTest.searchReservesMemoryForTheModseqsOfItsMatches`, which failed without the fix.
