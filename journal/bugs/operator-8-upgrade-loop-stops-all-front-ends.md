# operator-8: the documented upgrade loop stops all front-ends at once

**Found by** an independent tester (a model), in the operator's tools.

**Symptom.** The loop in docs/guide/upgrading.md restarted the second front-end while the first was still starting, so no mail flowed for 4.5 s.

**Cause.** The loop waited only for `healthy`, which holds while any front-end is up, and `systemctl restart` returns at once.

**Fix.** The loop is the faulty program, and now also waits for the restarted node's `/readyz`. Clearing `healthy` for one absent front-end
was rejected: a heartbeat is still fresh just after a restart, so the race would remain.

**Test.** `bug-tests/operator/rolling_restart_stops_all_frontends.py` follows the manual's loop, and has the same new line. It exits with 1
without that line and with 0 with it. There is no Java test, because no Java code changed.
