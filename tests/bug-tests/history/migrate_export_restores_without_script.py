#!/usr/bin/env python3
"""A mailbox backup that release 0.4.0 exported restores without its active script, although that script still runs after the upgrade.

Trigger:  the script has `{,3}` in a `:regex` key, which 0.4.0 accepts. The control writes `{0,3}`. PREVIOUS_LAUNCHER names an
          existing build of 0.4.0.
Expected: `mailbox import` of the export stores and activates the script, so the restored mailbox files mail as the original does.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from outbox_support import activate_script, deliver_email, list_subjects
from upgrade_rolling import UpgradingCluster
from vault_backup import run_checked

ORIGINAL = "ann@example.com"
RESTORED = "restored@example.com"


def reproduce(options) -> str | None:
    repetition = "{0,3}" if options.control else "{,3}"
    source = f'require ["regex", "fileinto"]; if header :regex "Subject" "^x{repetition}y" {{ discard; stop; }} fileinto "Archive";'
    with UpgradingCluster(options.base_port, storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([ORIGINAL, RESTORED])
        activate_script(cluster, ORIGINAL, source)
        maildir = cluster.directory / "export"
        current_launcher, cluster.launcher = cluster.launcher, cluster.processes["storage1"].args[0]
        run_checked(cluster, "mailbox", "export", ORIGINAL, "--maildir", maildir)
        cluster.launcher = current_launcher
        cluster.upgrade_by_full_stop()
        cluster.wait_for_feature_level(5)

        result = cluster.run_command("mailbox", "import", RESTORED, "--maildir", maildir)
        for address in (ORIGINAL, RESTORED):
            deliver_email(cluster, address, "later")
        expected, actual = list_subjects(cluster, ORIGINAL), list_subjects(cluster, RESTORED)
        if actual != expected:
            return f"the original mailbox has {expected}, and the restored one {actual}; the import exited with {result.returncode}: {result.stdout}"
    return None


run_reproduction(__doc__, reproduce)
