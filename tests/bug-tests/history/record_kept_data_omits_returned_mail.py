#!/usr/bin/env python3
"""A discarded replica's kept Maildir omits the mail that an undo or a sender's retry had brought into INBOX (REP-11).

Trigger:  a filter discards an email. One of three nodes stops. Then an undo returns the email (`undo`), or its sender repeats it under a
          corrected filter and gets 250 (`repeat`). `cluster force-recover` continues from the stopped node, and later discards the other two.
Expected: after `mailbox import` of the kept Maildir, INBOX has that email again.
Got:      it is in no kept Maildir, and stays discarded. With `undo`, the import adds the notice that calls it restored, and no undo is listed.
Control:  the filter discards the email after the node has stopped.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction, wait_until
from record_support import (LoggedCluster, deliver_email, force_recovery, get_data_directory, get_status, list_subjects, log_progress, run_checked,
                            wait_until_listening)

ADDRESS = "ann@example.org"


def reproduce(options) -> str | None:
    with LoggedCluster(options.base_port, shard_count=1, heap="256m") as cluster:
        def stop_survivor() -> None:
            # A graceful stop flushes the state, so that the survivor knows the last write that it shares.
            time.sleep(2)
            cluster.kill_nodes("storage3", signal_number=signal.SIGTERM)

        cluster.create_mailboxes([ADDRESS])
        version = cluster.set_filter("discard;")
        content = build_email("invoice", identity="received")
        if options.control:
            stop_survivor()
        deliver_email(cluster, [ADDRESS], content)
        if not options.control:
            stop_survivor()
        if options.scenario == "undo":
            cluster.run_undo(to=f"filter:{version}", filter="keep;")
        else:
            cluster.set_filter("keep;")
            deliver_email(cluster, [ADDRESS], content)
        deliver_email(cluster, [ADDRESS], build_email("later"))
        if list_subjects(cluster, ADDRESS) != ["invoice", "later"]:
            raise RuntimeError("INBOX lacks an email before the fault")
        cluster.kill_nodes("storage1", "storage2")
        cluster.start_node("storage3")
        wait_until_listening(cluster, "storage3")
        force_recovery(cluster, "--accept-single-copy")
        for name in ("storage1", "storage2"):
            cluster.start_node(name)
        wait_until_listening(cluster, "storage1", "storage2")
        wait_until(lambda: sum("conflict" in problem for problem in get_status(cluster)["problems"]) >= 2, 90, "two conflicting nodes")
        time.sleep(3)
        force_recovery(cluster)
        cluster.wait_until_healthy()
        maildirs = [path for name in ("storage1", "storage2") for path in get_data_directory(cluster, name).glob("shards/kept/*/*")]
        log_progress(f"kept: {[(path.name, len(list(path.glob('**/cur/*')))) for path in maildirs]}")
        for path in maildirs:
            if path.name == ADDRESS:
                run_checked(cluster, "mailbox", "import", ADDRESS, "--maildir", path)
        if "invoice" in (subjects := list_subjects(cluster, ADDRESS)):
            return None
        is_kept = any(b"body-invoice-end" in file.read_bytes() for path in maildirs for file in path.glob("**/cur/*"))
        return (f"after the import INBOX has only {subjects}; a kept Maildir has the invoice: {is_kept};"
                f" the undos are {cluster.call_api('GET', '/undos')['undos']}")


run_reproduction(__doc__, reproduce, ("undo", "repeat"))
