#!/usr/bin/env python3
"""Cancelling a wrong import also removes what a later, correct import has confirmed (UND-12, EXP-3, P1).

Trigger:  Ann's home directory is imported into Bob's mailbox by mistake. The operator imports Bob's own, which exits with 0, and then
          cancels the first import. Both sources have one email with equal bytes, as after an LMTP delivery to both, and the same script.
Expected: Bob has everything of his own source: only the first import is cancelled.
Got:      the shared email and his active script are gone. The second import counted them as existing, and logged nothing for them.
Control:  the first import is cancelled before the second runs.
"""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from tools_support import start_cluster, write_maildir
from vault_backup import list_subjects, run_json

ADDRESS = "bob@example.com"


def write_home_directory(home: Path, subjects: list[str]) -> Path:
    write_maildir(home / "Maildir", {"INBOX": subjects})
    (home / "sieve").mkdir()
    (home / "sieve" / "default.sieve").write_text('require "fileinto"; if header :is "X-Spam" "Yes" { fileinto "Junk"; }\n')
    (home / ".dovecot.sieve").symlink_to("sieve/default.sieve")
    return home


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=1)) as cluster:
        cluster.create_mailboxes([ADDRESS])
        wrong_import = run_json(cluster, "mailbox", "import", ADDRESS, "--maildir", write_home_directory(cluster.directory / "ann", ["to-ann", "to-both"]))

        def cancel_wrong_import() -> None:
            run_json(cluster, "undo", "run", "--yes", "--mailbox", ADDRESS, "--to", wrong_import["rewind_point"],
                     "--cancel-operation", wrong_import["operation_id"])

        if options.control:
            cancel_wrong_import()
        correct_import = run_json(cluster, "mailbox", "import", ADDRESS, "--maildir", write_home_directory(cluster.directory / "bob", ["to-bob", "to-both"]))
        if not options.control:
            cancel_wrong_import()
        subjects = sorted(subject for subject in list_subjects(cluster, ADDRESS)["INBOX"] if subject.startswith("to-"))
        active_scripts = [script["name"] for script in cluster.call_api("GET", f"/mailboxes/{ADDRESS}/scripts")["scripts"] if script["active"]]
        if subjects != ["to-bob", "to-both"] or active_scripts != ["default"]:
            return f"INBOX has {subjects} and the active scripts are {active_scripts}; the correct import returned {correct_import}"
    return None


run_reproduction(__doc__, reproduce)
