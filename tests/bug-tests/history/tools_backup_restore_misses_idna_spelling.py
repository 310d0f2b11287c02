#!/usr/bin/env python3
"""`backup restore --mailbox` says that a mailbox does not exist if its domain is in the other IDNA spelling (BAK-9).

Trigger:  the mailbox was created with a Unicode domain, and the operator gives the `xn--` form, which `mailbox show` accepts.
Expected: the mailbox's Maildir.
Got:      "there is no mailbox", because the node downloads the shard of the given spelling.
Control:  the operator gives the stored spelling.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from tools_support import start_cluster
from vault_backup import create_backup, create_store, run_json

STORED_ADDRESS = "i0@b\u00fccher.example"
ASCII_ADDRESS = "i0@xn--bcher-kva.example"


def reproduce(options) -> str | None:
    with create_store() as store, start_cluster(LocalCluster(options.base_port, store.settings, storage_node_count=1)) as cluster:
        cluster.create_mailboxes([STORED_ADDRESS])
        address = STORED_ADDRESS if options.control else ASCII_ADDRESS
        run_json(cluster, "mailbox", "show", address)
        create_backup(cluster)
        result = cluster.run_command("backup", "restore", "--mailbox", address, "--maildir", cluster.directory / "recovered")
        return f"`mailbox show {address}` succeeds, but `backup restore` says: {result.stderr.strip()}" if result.returncode else None


run_reproduction(__doc__, reproduce)
