#!/usr/bin/env python3
"""Each write to a guarded email takes time in proportion to its copies (guard-2).

Trigger: the user moves misfiled mail to Work unopened, and a client copies it there to 65,536 messages. An undo then
guards it. The control omits the undo.
Expected: a STORE on one of those messages takes at most 5 times as long as one on another email, plus 20 ms.
Got: it reads every message of the family, on the shard's apply thread.
"""

import statistics
import sys
import time

sys.dont_write_bytecode = True
from misfiled_mail import deliver_misfiled_mail
from undo_support import Cluster, ImapSession, build_email, run_script

DOUBLING_COUNT = 16
SAMPLE_COUNT = 15


def measure_store_ms(session: ImapSession, folder: str) -> float:
    session.execute_command(f"SELECT {folder}")
    durations_ms = []
    for index in range(SAMPLE_COUNT):
        start = time.monotonic()
        session.execute_command(f"STORE 1 +FLAGS.SILENT (keyword{index})")
        durations_ms.append(1000 * (time.monotonic() - start))
    return statistics.median(durations_ms)


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    with session:
        session.execute_command("APPEND Drafts", build_email("Other"))
        session.execute_commands("MOVE 1 Work", "SELECT Work")
        for _ in range(DOUBLING_COUNT):
            session.execute_commands("COPY 1:* Work", "NOOP")
        if not is_control:
            cluster.run_undo(rewind_point, filter="keep;")
        other_ms = measure_store_ms(session, "Drafts")
        try:
            family_ms = measure_store_ms(session, "Work")
        except ConnectionError as error:
            return f"a STORE in the large family did not complete: {error}"
    description = f"the median STORE takes {family_ms:.0f} ms in the large family, and {other_ms:.0f} ms on another email"
    print(description)
    return description if family_ms > 5 * other_ms + 20 else None


run_script(check, __doc__, 24200)
