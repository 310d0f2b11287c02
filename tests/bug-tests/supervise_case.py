"""Usage: supervise_case.py TIMEOUT_SECONDS COMMAND...

Runs COMMAND, then kills all of its remaining descendants, daemons included. Exits with the command's status, or with 2 if it was
interrupted. The timeout, SIGINT and SIGTERM all send it SIGINT, and SIGKILL after CLEANUP_TIMEOUT_SECONDS.
"""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
from pathlib import Path

CLEANUP_TIMEOUT_SECONDS = 60
PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36


def call_prctl(option: int, value: int) -> None:
    if ctypes.CDLL(None, use_errno=True).prctl(option, ctypes.c_ulong(value)):
        raise OSError(ctypes.get_errno(), f"prctl({option}, {value}) failed")


def list_child_pids() -> list[int]:
    child_pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if int((path / "stat").read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                child_pids.append(int(path.name))
    return child_pids


def kill_descendants() -> None:
    """A subreaper adopts the children of each killed child. A child's PID cannot be reused before `waitpid`."""
    while child_pids := list_child_pids():
        for pid in child_pids:
            os.kill(pid, signal.SIGKILL)
        os.waitpid(-1, 0)


def main() -> int:
    call_prctl(PR_SET_CHILD_SUBREAPER, 1)
    script = subprocess.Popen(sys.argv[2:], start_new_session=True)
    is_interrupted = False

    def interrupt_script(*_: object) -> None:
        nonlocal is_interrupted
        os.kill(script.pid, signal.SIGKILL if is_interrupted else signal.SIGINT)
        is_interrupted = True
        signal.alarm(CLEANUP_TIMEOUT_SECONDS)

    signal_numbers = (signal.SIGALRM, signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
    for signal_number in signal_numbers:
        signal.signal(signal_number, interrupt_script)
    call_prctl(PR_SET_PDEATHSIG, signal.SIGTERM)
    signal.alarm(int(sys.argv[1]))
    # Reaps adopted daemons at once, because a script that waits for their exit would take a zombie for a running process.
    while (pid := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT).si_pid) != script.pid:
        os.waitpid(pid, 0)
    for signal_number in signal_numbers:
        signal.signal(signal_number, signal.SIG_IGN)
    exit_status = script.wait()
    kill_descendants()
    return 2 if is_interrupted or exit_status < 0 else exit_status


if __name__ == "__main__":
    sys.exit(main())
