#!/usr/bin/env python3
"""An import fails if its user may enter, but not list, the directory that contains the Maildir (witness-6).

Trigger:  the home directory has mode 0311, as a home with mode 0711 has for a member of the mail group. Its Maildir and its
          `.dovecot.sieve` are readable. Under root, the command runs without the capabilities that override permissions.
Expected: the email and the active script are imported, and the exit status is 0.
Control:  the home directory has mode 0755.
"""

import os
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from rules_support import Mailbox, create_cluster
from tools_support import write_maildir


def reproduce_bug(options) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        home_directory = cluster.directory / "home"
        source = write_maildir(home_directory / "Maildir", {"INBOX": ["first"]})
        (home_directory / ".dovecot.sieve").write_text("keep;\n")
        home_directory.chmod(0o755 if options.control else 0o311)
        prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.getuid() == 0 else []
        command = [*prefix, cluster.launcher, "--cluster", cluster.directory, "mailbox", "import", mailbox.address, "--maildir", source]
        result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)
        home_directory.chmod(0o755)
        emails = mailbox.list_emails()
    if result.returncode == 0 and emails == [("INBOX", "first")]:
        return None
    return f"the import exits with {result.returncode}, and the mailbox has {emails}: {result.stdout}{result.stderr}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
