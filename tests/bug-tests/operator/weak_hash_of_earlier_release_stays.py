#!/usr/bin/env python3
"""An unsalted MD5 hash that release 0.2.0 stored stays after the upgrade, until the account's first login (S9).

Trigger: the account never logs in. With --control, it logs in once after the upgrade.
Expected: the storage node has an Argon2id hash. Got: it has only the MD5 hash.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import run_script
from weak_hash_stays_until_login import check_hash

run_script(lambda arguments: check_hash(arguments, is_upgraded=True), 27400)
