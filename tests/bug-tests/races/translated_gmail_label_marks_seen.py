#!/usr/bin/env python3
"""An import marks unread mail as read if Google Takeout has translated its labels.

Trigger: an mbox email has the German labels `Posteingang,Ungelesen`. The control has `Inbox,Unread`.
Expected: the message is unread, or the import exits with 1.
Got: exit status 0, and the message has \\Seen.
"""

from race_support import run_script


def check_import(cluster, is_control):
    address = cluster.create_mailbox()
    labels = "Inbox,Unread" if is_control else "Posteingang,Ungelesen"
    path = cluster.work_directory / "source.mbox"
    path.write_text(f"From 1@xxx Mon Jan 04 10:00:00 +0000 2021\nX-Gmail-Labels: {labels}\nSubject: unread\n\nText.\n\n")
    cluster.run_cli("mailbox", "import", address, "--mbox", path, check=False)
    exit_status = cluster.exit_status
    [message] = cluster.list_messages(address)
    if exit_status == 0 and "\\Seen" in message["flags"]:
        return f"the import exited with 0, and the unread message has the flags {message['flags']}"
    return None


if __name__ == "__main__":
    run_script(check_import, __doc__, 24500)
