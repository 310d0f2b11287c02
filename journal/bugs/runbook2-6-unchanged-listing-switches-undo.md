# runbook2-6: `undo report --unchanged` silently ends early if another undo runs meanwhile

Found by an independent tester (a model). Without `--id`, the command listed 140 of 1,000 emails and exited with 0.

- **Cause:** the command sends no id with its pages, and the page token has none, so `GET /undo/unchanged` selects the default undo anew for each.
- **Test:** `history/runbook2_unchanged_listing_switches_undo.py`.
- **Fix:** The page token [names the undo and its revision](full-3-listings-that-walk-all-mailboxes.md).
