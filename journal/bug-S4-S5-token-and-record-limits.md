# Limits of read-only tokens and of the coordinator's records

Both come from the developers' review, and docs/admin-api.md describes them. Neither was changed.

- **S4.** A read-only token sees addresses, subjects and folder names, and can test header fields with `filter test`. That is its
  purpose: it opens every view of the console. Monitoring uses a metrics-only token.
- **S5.** The coordinator keeps 2,000 idempotency keys and 10,000 audit entries, because each checkpoint holds its whole state. A
  request that is repeated after 2,000 later ones of its kind applies again. `old_idempotency_key_applies_again.py` tests that.
