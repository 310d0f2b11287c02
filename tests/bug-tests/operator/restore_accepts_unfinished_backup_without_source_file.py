#!/usr/bin/env python3
"""An import exits with 0 for an unfinished backup that lacks the file `mailrewind-source`.

Trigger: the first export of release 0.1.0 is killed. In the scenario `copy`, a tar archive of a finished export of this release
is truncated. With --control, the export or archive is complete.
Expected (MIG-6, docs/guide/backup.md): the import lists a first export that has not finished, or missing files, and exits with 1.
Got: it restores a part of the mail, and exits with 0 without a warning.
"""

import argparse
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import Cluster, SetupError, build_previous_release, create_email, run_script, wait_until

ADDRESS = "ann@example.org"
RESTORED_ADDRESS = "restored@example.org"
EMAIL_COUNT = 400


def write_earlier_export(cluster: Cluster, directory: Path, complete: bool) -> None:
    with cluster.start_command("mailbox", "export", ADDRESS, "--maildir", directory, launcher=build_previous_release()) as process:
        wait_until(lambda: list(directory.glob("cur/*")), 60, "the first exported file", interval=0.002)
        if not complete:
            process.kill()
        process.communicate(timeout=120)


def write_copy(cluster: Cluster, directory: Path, complete: bool) -> None:
    original_directory = cluster.directory / "original"
    cluster.run_json("mailbox", "export", ADDRESS, "--maildir", original_directory)
    archive = subprocess.run(["tar", "-c", "--sort=name", "-C", original_directory, "."], stdout=subprocess.PIPE, check=True).stdout
    directory.mkdir()
    subprocess.run(["tar", "-x", "-C", directory], input=archive if complete else archive[: len(archive) // 2], check=complete)
    for file in directory.glob("cur/*"):
        # Only missing files are tested, not a truncated one.
        if f",S={file.stat().st_size}:" not in file.name:
            file.unlink()


def check_restore(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS, RESTORED_ADDRESS)
        cluster.deliver_emails(ADDRESS, *(create_email(f"email-{number}") for number in range(EMAIL_COUNT)))
        backup_directory = cluster.directory / "backup"
        (write_copy if arguments.scenario == "copy" else write_earlier_export)(cluster, backup_directory, arguments.control)
        file_count = len(list(backup_directory.glob("cur/*")))
        if (file_count == EMAIL_COUNT) != arguments.control:
            raise SetupError(f"the backup has {file_count} of {EMAIL_COUNT} files")
        exit_status, result = cluster.run_command("mailbox", "import", RESTORED_ADDRESS, "--maildir", backup_directory)
        if exit_status != 0 and (arguments.control or not result.get("failures")):
            raise SetupError(f"the import failed: {result}")
        return f"the import of {EMAIL_COUNT} emails exited with 0: {result}" if exit_status == 0 and result["imported"] < EMAIL_COUNT else None


run_script(check_restore, 27400, scenarios=("earlier-release", "copy"))
