# Two fixes for large headers went too far (spool-3, spool-4)

**Found by** an independent tester (a model), area `spool`. Both were regressions.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| spool-3 | `ENVELOPE` of a 10 MB `From` delayed other users' commands by up to 1.6 s | The fix of W19 removed the size limit, and the parser never gave up its thread | It reports progress every 256 list elements |
| spool-4 | A report of 1.2 MB without a blank line after its `Subject` got 552 | The fix of W16 refused any header block above the stored size, and any colon beyond the limit | `LateFieldDetector` reads the whole block, and counts only the fields that the filter may test |

A filter with `duplicate`, or with a variable in a field name, may test any field, so under it such a report is still refused if its lines have colons.

**Tests.** `HeaderBlockTest.longListWithoutAddressesReportsProgress` and the new cases of `ShardHostTest.emailWithAFieldThatTheFilterWouldNotSeeIsRefused`, which
failed without the fixes. `long_address_fields_stall_frontend.py` and `report_without_blank_line_is_refused.py` exit with 0.
