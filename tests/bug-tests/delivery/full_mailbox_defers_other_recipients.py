#!/usr/bin/env python3
"""Over SMTP, one nearly full mailbox keeps Postfix from ever finishing an email for its other recipients. Needs root.

Trigger: the filter keeps a second copy of each email, and `full` has room for one copy only, so RCPT accepts it and the
delivery refuses it. One sender's first email is for `full`, and its second for `bob` and `full`. Postfix runs its queue six
times, over one connection at a time. The control leaves the first email out.
Expected (docs/reference/protocols.md: the next RCPT gets 452 "so that the others finish"): Postfix logs status=sent for `bob`.
Got: the connection closes without a reply in each run, until Postfix returns an email that `bob` has as undeliverable.
The first email's RCPT consumes the one-time deferral that the second one left.
"""

import argparse
import re
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from mail_cluster import HOST, Cluster, SmtpClient, build_email, require_equal, run_script, wait_until
from mail_relay import Relay

FULL_MAILBOX = "full@example.com"
OTHER_MAILBOX = "bob@example.com"
QUEUE_RUN_COUNT = 6
BODY = ("x" * 98 + "\r\n") * 700


def list_results(relay: Relay, recipient: str) -> list[str]:
    return re.findall(rf"to=<{recipient}>.* status=(.*)", (relay.directory / "postfix.log").read_text())


def find_violation(options: argparse.Namespace) -> str | None:
    with Cluster(options.base_port) as cluster:
        cluster.create_mailboxes(FULL_MAILBOX, OTHER_MAILBOX)
        cluster.run_command("mailbox", "set-quota", FULL_MAILBOX, "100KiB")
        cluster.set_filter('require "fileinto"; fileinto "Archive"; keep;')
        settings = (
            f"virtual_transport = smtp:[{HOST}]:{cluster.frontend['smtp_port']}\nsmtpd_milters =\n"
            "smtp_dns_support_level = disabled\nsmtp_destination_concurrency_limit = 1\n"
        )
        with Relay(cluster, settings) as relay:
            queue_ids = []
            for recipients in ([] if options.control else [[FULL_MAILBOX]]) + [[OTHER_MAILBOX, FULL_MAILBOX]]:
                email = build_email(f"issue {len(queue_ids)}", body=BODY)
                with SmtpClient(relay.smtp_port, "EHLO mx.example.org") as client:
                    reply = client.send_email("news@example.org", recipients, email)[0]
                require_equal(reply[:3], "250", "reply of Postfix")
                queue_ids.append(reply.split()[-1])
                wait_until(lambda: len(list_results(relay, FULL_MAILBOX)) == len(queue_ids), 30, "the first attempt")
            for queue_id in queue_ids * QUEUE_RUN_COUNT:
                if any(result.startswith("sent") for result in list_results(relay, OTHER_MAILBOX)):
                    return None
                time.sleep(0.5)
                result_count = len(list_results(relay, FULL_MAILBOX))
                command = ["postqueue", "-c", str(relay.directory / "etc"), "-i", queue_id]
                subprocess.run(command, check=True, stderr=subprocess.DEVNULL)
                wait_until(lambda: len(list_results(relay, FULL_MAILBOX)) > result_count, 30, f"the retry of {queue_id}")
            results = list_results(relay, OTHER_MAILBOX)
        if any(result.startswith("sent") for result in results):
            return None
        counts = cluster.count_messages(OTHER_MAILBOX)
        return f"{OTHER_MAILBOX} holds {counts}, but none of {len(results)} attempts finished; the last: {results[-1]}"


if __name__ == "__main__":
    run_script(find_violation)
