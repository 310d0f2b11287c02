# Alerts stayed silent in the outages that they name

**Found by** an independent tester (a model) in the area operator.

- **operator-10.** With a leaderless shard, senders get 451 at `RCPT`, but only transactions that reached `DATA` were counted. An
  unavailable recipient now counts as `not_stored`. The shipped Prometheus job also listed no front-end, and now does.
- **operator-11.** With every storage node down, `sum()` and `max()` have no series, so `NoCoordinator` and `LeaderlessShards` gave no
  result. Both now also test `absent()`.

**Tests.** `DeliveryMetricsTest`, and `AlertRulesTest`, which runs `promtool test rules`. `deferred_alert_misses_outage.py` and
`outage_alerts_need_a_live_node.py` now exit 0.
The Java tests failed without the fix.
