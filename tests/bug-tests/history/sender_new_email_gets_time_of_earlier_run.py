#!/usr/bin/env python3
"""A new email gets the `currentdate` verdict of an earlier one with its Message-ID, subject and body (sender-3; USR-1, SMT-3).

Trigger:  a user's script takes over 1 s, and files mail into Archive from a certain time on. A device that never changes its Message-ID sends an
          alert before that time, which gets 250, and another one afterwards, with a new Date and Received field.
Expected: the second alert is in Archive.
Control:  the second alert has another Message-ID.
"""

import email.utils
import sys
import time
import uuid

sys.dont_write_bytecode = True
from followup_support import ADDRESS, install_slow_script
from local_cluster import run_reproduction
from meter_support import LoggedCluster, list_subjects
from outbox_support import send_content

SENDER = "device@client.example"
DELAY_SECONDS = 15


def send_alert(cluster: LoggedCluster, message_id: str) -> None:
    send_content(cluster, SENDER, ADDRESS, (
        f"Received: from client.example by mta.example id {uuid.uuid4().hex}\r\nFrom: <{SENDER}>\r\nDate: {email.utils.formatdate()}\r\n"
        f"Subject: alert\r\nMessage-ID: <{message_id}@client.example>\r\n\r\nThe door is open.\r\n").encode())


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        start_time = time.time() + DELAY_SECONDS
        start_text = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(start_time))
        install_slow_script(cluster, suffix=f'if currentdate :zone "+0000" :value "ge" "iso8601" "{start_text}" {{ fileinto "Archive"; }}')
        send_alert(cluster, "fixed")
        if len(list_subjects(cluster, ADDRESS, "INBOX")) != 1:
            raise RuntimeError(f"the first alert was not filtered within {DELAY_SECONDS} s")
        time.sleep(max(0.0, start_time + 2 - time.time()))
        send_alert(cluster, "other" if options.control else "fixed")
        counts = {folder: len(list_subjects(cluster, ADDRESS, folder)) for folder in ("INBOX", "Archive")}
        return None if counts == {"INBOX": 1, "Archive": 1} else f"one alert arrived after {start_text}, but the mailbox has {counts}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
