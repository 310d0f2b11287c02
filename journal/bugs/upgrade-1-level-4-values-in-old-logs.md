# upgrade-1: values of level 4 reached replicas of 0.3.0

Found by trying each new feature on a cluster with one upgraded storage node and an undo that 0.3.0 had opened.

| Request | Effect on 0.3.0 | Cause | Fix |
| --- | --- | --- | --- |
| `undo repair --user-filter` | Both old coordinator replicas halted, so the coordinator had no leader. | The route called `checkUpgraded`, which tests level 2. | Refused below level 4 |
| `undo repair --cancel-client 127.0.0.0/24` | Old shard replicas rolled the directive back, and new ones applied it. | The network is a new value of an old string field, so `ReleasedSchema` cannot see it. | Refused below level 4 |
| `notice set` with a new phrase | By its code, an old node's `GET /notice` indexes beyond its phrase names. | Phrases are stored by index. | Refused below level 4 |
| A front-end with a `socketmap` or `managesieve` listener | By its code, an old coordinator replica halts on the port in `describe_node`. | `ReleasedSchema` restricts only the shards' logs. | The ports are logged from level 4 on. |

Opening an undo is refused during an upgrade, which hid the first two: `undo repair` parses the same fields, and is allowed.

Restricting the coordinator's log by `ReleasedSchema` was considered. Removing `user_filter_source` silently would give a wrong
repair, so the route needs its check anyway. A comparison of the descriptors of 0.3.0 and this release found no other new field that
the coordinator logs below level 4. `mailboxes_dormant` was a wrong guess: only query results have it.
