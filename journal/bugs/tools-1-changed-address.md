# tools-1: a node under another spelling of its address deletes its replicas

**Found by** an independent tester (a model), area tools.

**How it showed.** Three of six nodes restarted with `localhost` in place of `127.0.0.1`. Each deleted its six replicas as
moved. After the rollback, 7 of 40 mailboxes were gone and the status was healthy.

**Cause.** A topology that lacks a node's address places nothing on it, and nothing bound a data directory to an address.

**Fix.** `NodeIdentity` stores the address once a topology lists it. A node with replicas refuses to start under another,
which also covers swapped disks and a backup started elsewhere. A directory of 0.2.0 has no such file, and is checked
against its stored topology; at that first start, two swapped disks still pass. A node that no topology has listed neither
starts nor deletes a replica.

**Cost.** None in normal use.

**Tests.** All three cases of `NodeIdentityTest` failed with the refusal disabled. `changed_rpc_address_erases_replicas.py`
exits with 0.
