#!/usr/bin/env python3
"""An outside sender's email can have the From, the Subject and the text of an undo notice (S6).

Trigger: a real notice is sent to its mailbox by SMTP. The control sends an ordinary email.
Expected: only the real notice has those three. Got: the sender's email has them too.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, deliver_misfiled_mail
from undo_support import NOTICE_KEYWORD, Cluster, build_email, run_script


def read_visible_fields(cluster: Cluster, email_id: str) -> tuple[str, str, str]:
    content = cluster.read_email(ADDRESS, email_id)
    return str(content["From"]), str(content["Subject"]), content.get_body(("plain",)).get_content()


def check_imitation(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, _ = deliver_misfiled_mail(cluster, 1)
    cluster.run_undo(rewind_point, filter="keep;")
    (notice_id,) = (message["email_id"] for message in cluster.list_messages(ADDRESS) if NOTICE_KEYWORD in message["flags"])
    notice = cluster.call_api("GET", f"/mailboxes/{ADDRESS}/emails/{notice_id}")
    cluster.send_email(ADDRESS, build_email("ordinary") if is_control else notice)
    fields = read_visible_fields(cluster, notice_id)
    for message in cluster.list_messages(ADDRESS):
        if message["email_id"] != notice_id and read_visible_fields(cluster, message["email_id"]) == fields:
            return f"the sender's email in {message['folder']} has the notice's text, From and Subject: {fields[:2]}"
    return None


run_script(check_imitation, __doc__, 24200)
