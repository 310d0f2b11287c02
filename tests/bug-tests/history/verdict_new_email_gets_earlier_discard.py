#!/usr/bin/env python3
"""A new email is discarded or rejected because of the time of an earlier one (verdict-1; USR-1, reference/reliability).

Trigger:  filters take over 1 s, and drop mail until a certain time. One email arrives before that time and gets 250, and a second one afterwards.
          `received`: the site filter discards by the time in `Received`, and a device sends the same alert without Received, Message-ID or Date.
          `reject`: the user's script rejects by `currentdate`, and the sender submits the same email again, so it has a new Received field.
Expected: the second email is in INBOX, and causes no rejection.
Control:  the filters lack the slow rules.
"""

import argparse
import email.utils
import sys
import time
import uuid

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from outbox_support import activate_script, count_outbox_entries, list_subjects, send_content, start_cluster_with_relay

ADDRESS = "ann@example.org"
SENDER = "device@client.example"
DELAY_SECONDS = 20
SLOW_RULES = 'set "a" "' + "a" * 4096 + '";' + 'if string :regex "${a}" "a.{0,800}b" {}\n' * 30


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with start_cluster_with_relay(options.base_port, shard_count=1, heap="1g") as (cluster, _):
        cluster.create_mailboxes([ADDRESS])
        start_time = int(time.time())
        end_time = start_time + DELAY_SECONDS
        slow_rules = "" if options.control else SLOW_RULES
        content = f"From: <{SENDER}>\r\nSubject: alert\r\n\r\nThe door is open.\r\n"
        if options.scenario == "reject":
            end_text = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(end_time))
            activate_script(cluster, ADDRESS, f'require ["variables", "regex", "date", "relational", "reject"]; {slow_rules}'
                            f'if currentdate :zone "+0000" :value "lt" "iso8601" "{end_text}" {{ reject "Send it again later."; }}')
            content = f"Date: {email.utils.formatdate()}\r\nMessage-ID: <alert@client.example>\r\n{content}"
        else:
            keys = ", ".join(time.strftime('":%M:%S "', time.gmtime(second)) for second in range(start_time - 1, end_time))
            cluster.set_filter(f'require ["variables", "regex"]; {slow_rules} if header :contains "Received" [{keys}] {{ discard; }}')

        def send_alert() -> None:
            trace = f"Received: from client.example by mta.example id {uuid.uuid4().hex}\r\n" if options.scenario == "reject" else ""
            send_content(cluster, SENDER, ADDRESS, (trace + content).encode())

        send_alert()
        if list_subjects(cluster, ADDRESS):
            raise RuntimeError(f"the first email was not filtered within {DELAY_SECONDS} s")
        time.sleep(max(0.0, end_time + 2 - time.time()))
        send_alert()
        time.sleep(2)
        if (subjects := list_subjects(cluster, ADDRESS)) == {"INBOX": ["alert"]}:
            return None
        return f"the second email got 250, but the mailbox has {subjects or 'no message'} and {count_outbox_entries(cluster)} queued rejections"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("received", "reject"))
