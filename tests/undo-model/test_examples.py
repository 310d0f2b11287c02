#!/usr/bin/env python3
"""Runs the histories in examples/ on mailbox_model.py. README.md describes their steps."""

from __future__ import annotations

import unittest
from pathlib import Path
from typing import Iterable, NamedTuple

from mailbox_driver import Driver, list_contents
from mailbox_model import JUNK, Kind, Rule, Script, Target


class Case(NamedTuple):
    name: str
    steps: str
    expected: str


def read_cases(file_pattern: str) -> list[Case]:
    rows = [line.split(" | ") for path in sorted(Path(__file__).parent.glob(f"examples/{file_pattern}.txt"))
            for line in path.read_text().splitlines() if not line.startswith("#")]
    return [Case(name, steps, "" if expected == "nothing" else expected) for name, steps, expected, *_ in rows]


ALL_CASES = read_cases("*")
COMMAND_KINDS = {"fetch": Kind.FETCH, "add": Kind.ADD_FLAGS, "remove": Kind.REMOVE_FLAGS, "expunge": Kind.EXPUNGE, "purge": Kind.PURGE}


def parse_script(words: list[str]) -> Script:
    targets = []
    for word in words:
        folder, *flag_names = word.lstrip("+?").split("\\")
        if word not in ("unique", "redirect"):
            targets.append(Target(folder, frozenset("\\" + name for name in flag_names), word.startswith("+")))
    required_folder = next((word[1:] for word in words if word.startswith("?")), None)
    return Script(tuple(targets), required_folder, (Target(JUNK),), "unique" in words, "redirect" in words)


def execute_step(driver: Driver, step: str) -> None:
    driver.actor = "X" if step.startswith("X ") else "owner"
    command, *words = step.removeprefix("X ").split()
    named = driver.select_messages(words[0].lstrip("~"), words[0].startswith("~")) if words else ()
    deliveries = [position for position, record in enumerate(driver.mailbox.history) if record.verb.kind is Kind.DELIVER]
    match command:
        case "deliver" | "repeat":
            driver.deliver_email(parse_script(words), duplicate_id=1, repeat_of=deliveries[0] if command == "repeat" else 0)
        case "repair":
            driver.commit_repair(driver.create_repair(parse_script(words)))
        case "repair-first" | "repair-last":
            position = deliveries[0 if command == "repair-first" else -1]
            driver.commit_repair(driver.create_repair(parse_script(words), positions=range(position, position + 1)))
        case "cancel" | "undo":
            driver.commit_repair(driver.create_repair(cancelled_actor="X" if command == "cancel" else None))
        case "revert":
            driver.commit_repair(driver.create_repair(reverted_undo=int(words[0]) if words else 1))
        case "move" | "copy":
            driver.execute_command(Kind.MOVE if command == "move" else Kind.COPY, named, words[1])
        case "copy-move":
            driver.move_by_copy(named, words[1])
        case "delete" | "delete-copied":
            driver.delete_messages(named, was_copied=command == "delete-copied")
        case "open":
            for item in named[:1]:
                driver.open_message(item)
        case "append" | "append-altered":
            driver.append_copy(named[0], words[1], command == "append-altered")
        case "append-edition":
            driver.append_edition(named[0], words[1])
        case "append-new":
            driver.append_new_email(words[0])
        case "import-new" | "import-duplicate":
            driver.append_new_email(words[0], is_import=True, family_id=deliveries[0] if command == "import-duplicate" else 0)
        case "import":
            driver.add_removed_messages(Kind.APPEND, words[0], words[1])
        case "restore":
            driver.restore_messages(words[0], words[1])
        case "create":
            driver.execute_command(Kind.CREATE_FOLDER, folder=words[0])
        case "delete-folder":
            driver.execute_command(Kind.DELETE_FOLDER, named, words[0])
        case "rename":
            driver.rename_folder(words[0], words[1])
        case "script":
            driver.set_script(parse_script(words))
        case "assert-sent":
            email_ids = driver.mailbox.list_redirected_email_ids()
            assert len(email_ids) == int(words[0]), f"redirected email_ids={email_ids}"
        case "assert-folders":
            assert driver.get_folders() == Driver().get_folders() - {"Work"} | set(words), f"folders={sorted(driver.get_folders())}"
        case _:
            driver.execute_command(COMMAND_KINDS[command], named, flags=words[1:])


def run_steps(steps: str, disabled_rules: Iterable[Rule] = ()) -> str:
    """Returns the folder and flags of each message after `steps`."""
    driver = Driver(disabled_rules)
    for step in steps.split("; "):
        execute_step(driver, step)
    return describe_messages(driver)


def describe_messages(driver: Driver) -> str:
    return " ".join(sorted(message.folder + "".join(sorted(message.flags)) for _, _, message in list_contents(driver.mailbox)))


class ExamplesTest(unittest.TestCase):
    def test_examples(self) -> None:
        for case in ALL_CASES:
            with self.subTest(case.name):
                self.assertEqual(case.expected, run_steps(case.steps))

    def test_past_losses_expect_a_message(self) -> None:
        self.assertEqual({bool(case.expected) for case in read_cases("past-losses")}, {True})


if __name__ == "__main__":
    unittest.main()
