# Pages of the manual contradicted each other (B9)

**Found by** a model that listed the promises of release 0.2.0. It counted 18 contradictions.

**Fixed in the product,** so that the stronger statement holds: a notice lists every difference (B6), a sender cannot imitate a
notice's fields (S6), one wrong clock stamps no mail (W4), and Prometheus scrapes the front-ends (admin-1).

**Corrected in the manual,** because the exception is intended: when a shard with two replicas serves, which faults need a command,
the keyword limit of an atomic write, the widening of a time, when a repair's filter becomes active, when `undo run` aborts, misfiled
mail that returns unread, a first fetch on a full disk, a `FETCH` that ends with `NO`, unread damage in a healthy cluster, subjects
in notices, the paths without a token, and the size of the log.

**Left:** nobody has checked every page against the product, and no test does, except for the generated references.
