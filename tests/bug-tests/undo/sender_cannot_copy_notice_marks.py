#!/usr/bin/env python3
"""A sender's copy of an undo notice has neither the notice's keyword nor its header field (S6).

Trigger: a real notice is sent to its mailbox by SMTP. The control sends an ordinary email.
Expected: only the real notice has `$UndoNotice` and `X-Mailrewind-Undo`. No server can prevent a copy of the text.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, deliver_misfiled_mail
from undo_support import NOTICE_KEYWORD, Cluster, build_email, run_script


def check_imitation(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, _ = deliver_misfiled_mail(cluster, 1)
    cluster.run_undo(rewind_point, filter="keep;")
    (notice_id,) = (message["email_id"] for message in cluster.list_messages(ADDRESS) if NOTICE_KEYWORD in message["flags"])
    notice = cluster.call_api("GET", f"/mailboxes/{ADDRESS}/emails/{notice_id}")
    cluster.send_email(ADDRESS, build_email("ordinary") if is_control else notice)
    for message in cluster.list_messages(ADDRESS):
        marks = (NOTICE_KEYWORD in message["flags"], "X-Mailrewind-Undo" in cluster.read_email(ADDRESS, message["email_id"]))
        if marks != (message["email_id"] == notice_id,) * 2:
            return f"the keyword and the field of {message['email_id']} are {marks}, and the notice is {notice_id}"
    return None


run_script(check_imitation, __doc__, 24200)
