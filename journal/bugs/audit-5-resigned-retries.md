# audit-5: an open undo refuses a slow email whose retries differ (open)

**Found by** an independent tester (a model). While any undo is open, an email whose script takes over 2 s gets 451 at each attempt if each has a new DKIM-Signature. Nothing is lost.

**Cause.** The fixes of followup-4 (no waiting during an undo) and followup-5 (the exact fingerprint keys the cached result) together removed both ways in which it was accepted.

**No fix has been tried.** The key could be the stable fingerprint, unless a script reads a field that differs between attempts. Script: `history/recheck_open_undo_refuses_resigned_retries`.
