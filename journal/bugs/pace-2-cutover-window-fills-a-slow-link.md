# pace-2: the window of cutover commands fills a slow link

**Found** by an independent tester (a model). It was a regression of the unreleased window.

**How it showed.** With 12 Mbit/s between the nodes, deliveries to other mailboxes took 3 to 9 s during a commit. With 0.4.0 they took 1.3 s.

**Cause.** The window grew with the round trip, which includes the time that its own commands queue for the link. An earlier correction covered only the apply thread's queue.

**Fix.** `CommandWindow` keeps the mean round trip of two pending commands. It grows by one while a full window's round trip stays within 1.25 times that, and
shrinks otherwise. On a saturated link it alternates between two and three. The minimum round trip, as in TCP Vegas, would have kept the window at two on a
loaded leader, whose round trips vary widely. That was reasoned, not built.

**Cost.** The window needed ten round trips to reach its limit of 12. That limit [is now 3](../design/commit-cost-0.5.0.md#the-pipeline).

**Tests.** `CommandWindowTest.saturatedLinkReturnsTheWindowToItsMinimum`, and `tests/bug-tests/history/pace_cutover_window_fills_slow_link.py`.
