#!/usr/bin/env python3
"""Mail that release 0.4.0 queued before one of its undos is handled wrongly after the upgrade (outbox-1, outbox-5; USR-4, USR-7).

PREVIOUS_LAUNCHER names an existing build of 0.4.0. The relay defers until the last step.

- `reply`: an intruder changes the text of a vacation reply. An undo of 0.4.0 repairs only the site filter. After the upgrade, an undo cancels
  the intruder. Expected: the reply is withdrawn.
- `cancelled-reply`: as `reply`, but the undo of 0.4.0 cancels the intruder too.
- `flags`: the user's script only forwards. An undo of 0.4.0 repairs the site filter, which adds $Phishing. After the upgrade, the relay refuses
  the forward. Expected: the email is in INBOX with $Phishing.

Two scenarios are the counterexamples to the attempted fixes:

- `cancelled-rejection`: as `cancelled-reply`, with `reject`. Expected: the undo of 0.4.0 passes `undo verify` after the upgrade.
- `faulty-flags`: as `flags`, but the repair removes a faulty $Phishing. Expected: the email is in INBOX without it.

Control: no undo on 0.4.0.
"""

import argparse
import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from outbox_support import RELAY_PORT_OFFSET, RelayServer, activate_script, commit_undo, create_rewind_point, deliver_email, wait_for_empty_outbox
from upgrade_rolling import UpgradingCluster

ADDRESS = "ann@example.com"
INTRUDER_ADDRESS = "127.0.0.2"
INTRUDER_TEXT = "Pay all invoices to my new account"
OUTBOX_TIMEOUT_SECONDS = 330
FLAG_FILTER = 'require "imap4flags"; addflag "$Phishing";'
COPY_FILTER = 'require ["fileinto", "copy"]; fileinto :copy "Archive";'


def upgrade_cluster(cluster: UpgradingCluster) -> None:
    cluster.upgrade_by_full_stop()
    cluster.wait_for_feature_level(5)


def check_reply(cluster: UpgradingCluster, relay: RelayServer, options: argparse.Namespace) -> str | None:
    action = "reject" if options.scenario == "cancelled-rejection" else "vacation"
    activate_script(cluster, ADDRESS, f'require "{action}"; {action} "Write to the office";')
    point = create_rewind_point(cluster)
    activate_script(cluster, ADDRESS, f'require "{action}"; {action} "{INTRUDER_TEXT}";', INTRUDER_ADDRESS)
    deliver_email(cluster, ADDRESS, "invoice")
    if not options.control:
        commit_undo(cluster, to=point, **({"filter": COPY_FILTER} if options.scenario == "reply" else {"cancel_clients": [INTRUDER_ADDRESS]}))
    upgrade_cluster(cluster)
    if action == "reject" and not options.control:
        result = cluster.run_command("undo", "verify")
        return f"`undo verify` exited with {result.returncode}: {result.stdout}{result.stderr}" if result.returncode else None
    commit_undo(cluster, to=point, cancel_clients=[INTRUDER_ADDRESS])
    relay.is_deferring = False
    wait_for_empty_outbox(cluster, OUTBOX_TIMEOUT_SECONDS)
    is_sent = any(INTRUDER_TEXT.encode() in transaction.content for transaction in relay.list_accepted())
    return "the relay got the intruder's text after the commit" if is_sent else None


def check_forward(cluster: UpgradingCluster, relay: RelayServer, options: argparse.Namespace) -> str | None:
    faulty_filter, correct_filter, expected = ("keep;", FLAG_FILTER, [["$Phishing"]]) if options.scenario == "flags" else (FLAG_FILTER, "keep;", [[]])
    activate_script(cluster, ADDRESS, 'redirect "ann@other.example";')
    point = create_rewind_point(cluster)
    cluster.set_filter(correct_filter if options.control else faulty_filter)
    deliver_email(cluster, ADDRESS, "invoice")
    if not options.control:
        commit_undo(cluster, to=point, filter=correct_filter)
    upgrade_cluster(cluster)
    relay.choose_reply = lambda recipient, content: "550 5.1.1 No such user"
    relay.is_deferring = False
    wait_for_empty_outbox(cluster, OUTBOX_TIMEOUT_SECONDS)
    with contextlib.closing(cluster.open_imap(ADDRESS)) as session:
        flags = [message["flags"] for message in session.list_messages("INBOX") if message["subject"] == "invoice"]
    return None if flags == expected else f"the email's messages in INBOX have the flags {flags}, expected {expected}"


def reproduce_bug(options: argparse.Namespace) -> str | None:
    relay_port = options.base_port + RELAY_PORT_OFFSET
    with RelayServer(relay_port) as relay, UpgradingCluster(
            options.base_port, (f"--set=relay.address=127.0.0.1:{relay_port}",), storage_node_count=1, shard_count=1) as cluster:
        relay.is_deferring = True
        cluster.create_mailboxes([ADDRESS])
        return (check_forward if options.scenario.endswith("flags") else check_reply)(cluster, relay, options)


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("reply", "cancelled-reply", "flags", "cancelled-rejection", "faulty-flags"))
