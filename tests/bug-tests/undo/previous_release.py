"""Starts a script's cluster on release 0.2.0, and upgrades it."""

import subprocess
import time

import undo_support

NEW_LAUNCHER = undo_support.LAUNCHER


def upgrade_cluster(cluster):
    undo_support.LAUNCHER = NEW_LAUNCHER
    cluster.run_cli("cluster", "down")
    cluster.run_cli("cluster", "up")
    deadline = time.monotonic() + 120
    while cluster.run_cli("cluster", "status", check=False)["feature_level"] < 3:
        if time.monotonic() > deadline:
            raise TimeoutError("feature_level is below 3 after 120 s")
        time.sleep(1)


def use_previous_release():
    output = subprocess.run([".ci/build-previous-release", "0.2.0"], stdout=subprocess.PIPE, text=True, check=True).stdout
    undo_support.LAUNCHER = output.strip().splitlines()[-1]
