#!/usr/bin/env python3
"""After a recovery from a survivor with a fast clock, a later undo is committed without effect (rebuild-1; REP-13, UND-9, UND-11).

Trigger:  storage1 and storage2 are lost. storage3, whose clock is an hour ahead (needs libfaketime), is recovered, the others
          rejoin empty, and storage3 restarts with the right time. Then a client expunges an email, and an undo cancels that client.
          until-filter: the undo ends at a filter that was set after the expunge. With --control, the clock is always right.
Expected: the email is back.
Got:      it is not, because the shard takes the commit, or the filter, for one that it has lost in the recovery.
"""

import argparse
import shutil
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, run_main
from undo_recovery_support import run_with_script
from wrong_clocks_stamp_mail import create_wrong_clock_environment

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "invoice")
        time.sleep(1)
        cluster.kill_nodes(1, 2, 3)
        cluster.start_node(3, environment=None if arguments.control else create_wrong_clock_environment() | {"FAKETIME": "+1h"})
        cluster.force_recovery(3)
        cluster.read_inbox(ADDRESS)
        for number in (1, 2):
            shutil.rmtree(cluster.get_data_directory(number))
            cluster.start_node(number)
        cluster.stop_node(3)
        cluster.start_node(3)
        cluster.wait_until_healthy()
        cluster.run_command("snapshot", "create", "before")
        with cluster.open_session(ADDRESS) as session:
            session.select("INBOX")
            session.store("1", "+FLAGS", r"(\Deleted)")
            session.expunge()
        if cluster.read_inbox(ADDRESS):
            raise SetupError("the email has not been expunged")
        options = ["--to", "snapshot:before", "--cancel-client", "127.0.0.1"]
        if arguments.scenario == "until-filter":
            options += ["--until", f"filter:{run_with_script(cluster, 'keep;', 'filter', 'set')['version']}"]
        _, undo = cluster.run_command("undo", "run", "--yes", *options, check=False)
        log_progress(cluster.describe_status())
        subjects = list(cluster.read_inbox(ADDRESS).values())
        return None if "invoice" in subjects else f"the email stays expunged; the undo is {undo['state']}, error: {undo['error']}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=("unbounded", "until-filter"), default="unbounded"))
