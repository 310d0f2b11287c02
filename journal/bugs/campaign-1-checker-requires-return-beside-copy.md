# The fault checker required a return beside a remaining copy (campaign-1)

- **Found by:** `fault-tests/run campaign --seed 11 --minutes 12` on e4f329e9, for one email of 92,636.
- **History:** misfiled mail is copied from Junk to Drafts. An undo repairs it and another misfiles it again. It is moved out of Junk, a third undo repairs it,
  it is expunged, and the third undo is reverted. The checker then required it in INBOX, with a follow-up notice.
- **Cause:** the checker was wrong. The copy in Drafts is in the message's group, and a removal takes effect while another message of the group remains.
  Before the revert, the checker had accepted that. After it, `mustReturnLive` took the return folder that a reverted cutover leaves as proof of a
  return at the time of the expunge.
- **Fix:** `mustReturnLive` is false if the source of a copy was displaced, or may have been forwarded. Every other history gets the same verdict as before.
- **Test:** `CheckerTest.revertMustKeepAnEarlierReturnOrRemoval` has this history, which failed without the fix, and requires the return if the copy is left out.
- **Review:** an independent tester (a model) found that exemption wider than the rule. It now needs a copy in Drafts, which the workload never removes, and
  a source that was displaced, or that a misfiling cutover may have moved.
- **Later run:** on 2f41562f the same campaign passed, with 175,397 emails, 41 faults and 20 undos, at a load of 19 to 53 on 32 cores.
