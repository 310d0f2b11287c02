#!/usr/bin/env python3
"""A delivery whose sender has left goes on polling, and stores the email again after the retry's 250 (followup-3; P2).

Trigger:  the user's script takes a few seconds. The sender of an email without Received and Message-ID loses its connection 0.5 s after
          the final dot, and repeats the email at once on another front-end.
Expected: one 250 and one message. An unanswered transaction is not completed, so its retry is a repeat.
Got:      one 250 and two messages.
Control:  the script is fast, and the connection closes immediately after the final dot.
"""

import smtplib
import sys
import time

sys.dont_write_bytecode = True
from followup_support import ADDRESS, install_slow_script, time_delivery
from local_cluster import build_email, run_reproduction
from meter_support import LoggedCluster, list_subjects
from stress_support import deliver_email

ROUND_COUNT = 10


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        install_slow_script(cluster, 0 if options.control else 15)
        for index in range(ROUND_COUNT):
            subject = f"alert{index}"
            content = build_email(subject, identity="none")
            client = smtplib.SMTP("127.0.0.1", cluster.ports["frontend1"]["smtp"], "checker.example", 40)
            client.ehlo()
            client.mail("sender@checker.example")
            client.rcpt(ADDRESS)
            client.docmd("DATA")
            client.send(content.replace(b"\r\n.", b"\r\n..") + b".\r\n")
            time.sleep(0 if options.control else 0.5)
            client.close()
            time.sleep(0.1 + 0.02 * index)
            result = deliver_email(cluster, ADDRESS, content, "frontend2")
            print(result, flush=True)
            if result[0] != "ok":
                raise RuntimeError(f"the retry failed: {result}")
        # A mailbox's runs end in their order.
        time_delivery(cluster, build_email("last"))
        time.sleep(1)
        subjects = list_subjects(cluster, ADDRESS, "INBOX")
        return None if len(subjects) == len(set(subjects)) == ROUND_COUNT + 1 else f"each email got one 250, and INBOX has {subjects}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
