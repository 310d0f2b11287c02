#!/usr/bin/env python3
"""A Maildir import that meets the quota makes its rerun renumber the skipped messages.

Trigger: the second of three messages exceeds the quota, and the third fits. The operator raises the quota and imports
again. The control raises the quota first.
Expected (MIG-1): the messages have the source's UIDs 1, 2 and 3, as its UIDVALIDITY tells the clients.
Got: the first run continued with UID 3, so the second message has UID 4.
"""

from race_support import Cluster, run_script

BODY_LINE_COUNTS = [1, 2000, 1]


def check_import(cluster: Cluster, is_control: bool) -> str | None:
    address = cluster.create_mailbox()
    maildir = cluster.work_directory / "Maildir"
    for name in ("cur", "new", "tmp"):
        (maildir / name).mkdir(parents=True)
    uid_list = "3 V1234 N4\n"
    for uid, line_count in enumerate(BODY_LINE_COUNTS, 1):
        (maildir / "cur" / f"160000000{uid}.M{uid}.host:2,S").write_text(f"Subject: {uid}\n\n" + ("x" * 99 + "\n") * line_count)
        uid_list += f"{uid} :160000000{uid}.M{uid}.host\n"
    (maildir / "dovecot-uidlist").write_text(uid_list)
    if not is_control:
        cluster.run_cli("mailbox", "set-quota", address, "100KiB")
        cluster.run_cli("mailbox", "import", address, "--maildir", maildir, check=False)
    cluster.run_cli("mailbox", "set-quota", address, "1GiB")
    report = cluster.run_cli("mailbox", "import", address, "--maildir", maildir, check=False)
    exit_status = cluster.exit_status
    uids = [message["uid"] for message in cluster.list_messages(address)]
    return None if uids == [1, 2, 3] else f"the UIDs are {uids} after a rerun with exit status {exit_status}: {report}"


if __name__ == "__main__":
    run_script(check_import, __doc__, 24500)
