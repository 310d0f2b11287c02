# vault-1, stress-10: a hung backup directory disabled the admin ports, and then mail

**Found by** two independent testers (models). After one `backup status` per processor, `/healthz` timed out and a restarted peer got no connection.

**Cause.** A file operation holds the carrier of a virtual thread. Admin requests and new connections need those carriers.

**Fix.** `TimeoutStore` runs every call to a directory store on 32 threads of its own, and gives up after a minute. Blocks are sent from platform
threads. A call that has timed out may still take effect, which [format 2](../design/backup-format-2.md) allows.

The other file operations on virtual threads of a storage node, such as the reads of a mailbox's copy, use the data directory. If that hangs,
the node is out of service anyway.

**Cost.** One change of thread per call.

**Tests.** `TimeoutStoreTest`, `history/hung_backup_directory_stops_node`, `history/hung_backup_directory_disables_admin_ports`.
