#!/usr/bin/env python3
"""A script that tests the header "X-Spam-Flag:" is refused, so an import drops all of that user's rules (client-5, FLT-2).

RFC 5228 2.4.2.2 forbids an error for an invalid header name in a test: it matches no field. Dovecot runs such a script.
Trigger: a Dovecot home directory's active script has one such test, and a valid rule that files into Archive. In the control, the name has no colon.
Expected: CHECKSCRIPT accepts the script, and after the import it files an email into Archive.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction
from outbox_support import SieveConnection, deliver_email, list_subjects

ADDRESS = "ann@example.com"


def reproduce(options) -> str | None:
    source = (f'require "fileinto";\nif header :is "X-Spam-Flag{"" if options.control else ":"}" "YES" {{ fileinto "Junk"; }}\n'
              'if header :is "Subject" "report" { fileinto "Archive"; }\n')
    with LocalCluster(options.base_port, storage_node_count=1, shard_count=2) as cluster:
        cluster.create_mailboxes([ADDRESS])
        with contextlib.closing(SieveConnection(cluster, ADDRESS)) as connection:
            check_reply = connection.execute_command(f"CHECKSCRIPT {{{len(source)}+}}\r\n{source}")[-1].decode()
        home = cluster.directory / "home"
        for name in ("Maildir/cur", "Maildir/new", "Maildir/tmp", "sieve"):
            (home / name).mkdir(parents=True)
        (home / "Maildir/cur/1700000000.M1.host:2,S").write_bytes(build_email("old"))
        (home / "sieve/roundcube.sieve").write_text(source)
        (home / ".dovecot.sieve").symlink_to("sieve/roundcube.sieve")
        result = cluster.run_command("mailbox", "import", ADDRESS, "--maildir", home)
        deliver_email(cluster, ADDRESS, "report")
        subjects = list_subjects(cluster, ADDRESS)
        if "old" not in subjects.get("INBOX", []):
            raise RuntimeError(f"the import has failed: {result.stderr}")
        if check_reply.startswith("OK") and subjects.get("Archive") == ["report"]:
            return None
        return f"CHECKSCRIPT answers {check_reply}; the import exits with {result.returncode}; the folders are {subjects}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce)
