# Incident detection was silent, or ended incidents that continued (upgrade-3, -4, -5, web-10, web-15)

**Found by** independent testers (models).

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| upgrade-5 | At 100 emails/s, a rise of Junk from 20% to 80% was not listed. | The hash of a Message-ID is odd, so a mask never reached 48 bits, and each verdict counted at most 64 times. | From feature level 5 the hash is shifted. In earlier rows, 24 of the 32 odd bits saturate a mask. That rule alone raised the simulated days with a false finding at 50 emails per minute to 3 of 400, because an email to a list then counts in full sooner. |
| upgrade-4 | No incident was listed within 30 minutes of an undo's filter. | Every change that was attributed to a repair was dropped. | Only a fall without a previous day to compare with is dropped: it may end a fault whose start is not in the examined time. |
| upgrade-3, web-10 | Any later filter version, also a stage's, ended an incident and its alert. | Without a reversing step, the end was the next activation. | The end is sought in the shares themselves, and a partial recovery is none. |
| web-15 | `fileinto` a missing folder was listed as a rise of `other_folder`, although the mail was in INBOX. | The verdict was counted as written. | From feature level 5 it counts as INBOX. |

**A wrong guess.** Dropping the fallback alone is not enough. The reversing step compares with the hour before it, in which a fault of a few minutes is too diluted, so such an
incident would never end. Nor did a fault that grew in two steps.

The suggested command of an ended incident now has `--until`, so that it no longer reverses the later version's own rules.

**Cost.** On a quiet domain an incident stays open until enough mail has shown its end.

**Tests.** `IncidentTest`; `history/busy_domain_hides_incident.py`, `history/undo_filter_hides_incident.py`, `history/incident_ends_while_fault_continues.py`.
