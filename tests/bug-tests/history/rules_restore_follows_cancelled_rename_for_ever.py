#!/usr/bin/env python3
"""After an undo has cancelled a rename whose destination still exists, `mailbox restore` uses the wrong folder (RST-1, RST-3).

Trigger: a client renames Projects, and `--cancel-client` takes that back. After the undo, the user expunges an email in Work.
  replaced:     the client had deleted Work, and renamed Projects to Work.
  appended:     the client had renamed Projects to Work, and the user has saved the email there.
  renamed-back: the user had renamed the folder back before the undo, and renames it to Work after the undo.
Control: the client creates a folder instead of the rename.
Expected: `mailbox restore --folder Work` returns the email to Work.
Got: it restores nothing. Without `--folder`, the email goes to Projects.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        email = build_email("contract")
        mailbox.run_commands("CREATE Projects")
        if options.scenario == "replaced":
            mailbox.run_commands("CREATE Work", ("APPEND Work", email))
        point = create_snapshot(cluster)
        intruder_command = "CREATE Work" if options.control else "RENAME Projects Work"
        mailbox.run_intruder_commands(*["DELETE Work"] * (options.scenario == "replaced"), intruder_command)
        if options.scenario == "appended":
            mailbox.run_commands(("APPEND Work", email))
        elif options.scenario == "renamed-back":
            mailbox.run_commands("DELETE Work" if options.control else "RENAME Work Projects")
        mailbox.cancel_intruder(point)
        if options.scenario == "renamed-back":
            mailbox.run_commands(("APPEND Projects", email), "RENAME Projects Work")
        if mailbox.list_emails() != [("Work", "contract")]:
            raise RuntimeError(f"before the expunge, the mailbox holds {mailbox.list_emails()}")
        mailbox.expunge_first_message("Work")
        result = cluster.run_command("mailbox", "restore", mailbox.address, "--folder", "Work")
        emails = mailbox.list_emails()
        if emails == [("Work", "contract")]:
            return None
        mailbox.restore_mail()
        return f"`--folder Work` exits with {result.returncode} and gives {emails}; a restore without it gives {mailbox.list_emails()}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("replaced", "appended", "renamed-back"))
