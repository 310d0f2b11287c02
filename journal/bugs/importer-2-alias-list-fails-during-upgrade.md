# importer-2: `alias list` fails during a rolling upgrade

- **Found by:** an independent tester (a model).
- **Symptom:** if the command reaches an upgraded node while a node of 0.4.0 leads a shard, it exits with 1 and reports an unknown field.
- **Cause:** `MailboxRoutes.listAliases` sends `aliases_only` below feature level 5.
- **Test:** `history/importer_alias_list_fails_during_upgrade.py`.

**Fix.** The route omits the field below level 5, and filters the accounts itself. `mailbox create` sent the same request for a reused address.
Only the script tests it, because it needs a node of 0.4.0.

By reading, the other new fields of requests to shards are removed from writes by `ShardClient`, or are sent only at level 5.
