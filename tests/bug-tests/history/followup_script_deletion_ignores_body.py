#!/usr/bin/env python3
"""The deletion of a script ignores unknown fields of its body, such as `dry_run` (followup-6; reference/admin-api, "Errors").

Trigger:  DELETE /mailboxes/ADDRESS/scripts/NAME with the body {"dry_run": true}.
Expected: status 400, as for the deletion of a mailbox, an alias or a node.
Got:      status 200, and the script is deleted.
Control:  `dry_run` is a query parameter.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from meter_support import LoggedCluster

ADDRESS = "ann@example.com"


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        path = f"/mailboxes/{ADDRESS}/scripts"
        cluster.call_api("PUT", f"{path}/rules", {"source": "keep;"})
        query, body = ("?dry_run=true", {}) if options.control else ("", {"dry_run": True})
        status, _ = cluster.send_request("storage1", "DELETE", f"/api/v1{path}/rules{query}", body)
        scripts = cluster.call_api("GET", path)["scripts"]
        return None if status == 400 and scripts else f"the status was {status}, and the mailbox has the scripts {scripts}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
