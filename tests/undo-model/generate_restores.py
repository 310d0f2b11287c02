#!/usr/bin/env python3
"""Prints random histories with restores and imports, and the model's result for each, in the format of examples/."""

from __future__ import annotations

import argparse
import random

from mailbox_driver import Driver, list_contents
from mailbox_model import REMOVALS
from test_examples import describe_messages, execute_step

FOLDERS = ("INBOX", "Work", "Junk", "Trash")
STEP_COUNT = 18


def choose_step(draw: random.Random, driver: Driver, can_cancel: bool) -> str:
    destination, actor = draw.choice(FOLDERS), draw.choice(("", "X "))
    steps = [f"deliver {destination}", f"{actor}import-new {destination}"]
    if used_folders := [message.folder for _, _, message in list_contents(driver.mailbox)]:
        source = draw.choice(used_folders)
        steps += [f"fetch {source}", f"add {source} \\Seen", f"add {source} \\Flagged", f"{actor}purge {source}", *2 * [f"{actor}delete {source}"]]
        steps += [f"{command} {source} {destination}" for command in ("move", "copy", "copy-move") if source != destination]
        steps += [f"{actor}delete-folder Work"] if source == "Work" else ["repair INBOX"]
    if emptied_folders := [item.observed_folder for record in driver.mailbox.history if record.verb.kind in REMOVALS for item in record.verb.named]:
        steps += 4 * [f"{actor}restore {draw.choice(emptied_folders)} {destination}"]
    steps += 2 * ["cancel"] if can_cancel else []
    steps += [f"revert {driver.undo_count}"] if driver.undo_count else []
    return draw.choice(steps)


def generate_history(seed: int) -> str:
    draw, driver = random.Random(seed), Driver()
    steps: list[str] = []
    for _ in range(STEP_COUNT):
        steps.append(choose_step(draw, driver, any(step.startswith("X ") for step in steps)))
        execute_step(driver, steps[-1])
    return f"seed {seed} | {'; '.join(steps)} | {describe_messages(driver) or 'nothing'}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, required=True, help="the number of histories")
    print("\n".join(generate_history(seed) for seed in range(parser.parse_args().seeds)))
