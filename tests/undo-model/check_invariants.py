#!/usr/bin/env python3
"""Checks the invariants of README.md on seeded random histories. With --mutations, checks that each disabled clause is detected."""

from __future__ import annotations

import argparse
import itertools
import random
import sys
from collections import Counter
from multiprocessing import Pool
from typing import Callable

from mailbox_driver import Driver, Selection, list_contents
from mailbox_model import (DELETED, DISPOSAL_FOLDERS, FLAGGED, INBOX, JUNK, PERMANENT_FOLDERS, REMOVALS, SEEN, Kind, Mailbox, MessageId,
                           Repair, Rule, Script, Target)
from test_examples import ALL_CASES, run_steps

USER_FOLDERS = ("Work", "Old", "Bin")
ALL_FOLDERS = (INBOX, JUNK, "Trash", "Archive", *USER_FOLDERS)
MESSAGE_IDIOMS = ("move", "move", "copy", "copy-move", "copy-move", "copy-mark", "append-move", "mark", "undelete", "delete", "delete",
                  "expunge", "purge", "mark-read", "flag", "fetch")
# Stands in for an earlier release: its undos give other results, and it stores no guards.
EARLIER_RELEASE = frozenset({Rule.GUARD_AT_DELIVERY, Rule.GUARD_AT_CANCELLED_VERB, Rule.GUARD_AT_CUTOVER, Rule.SUBSTITUTION,
                             Rule.REPLACEMENT, Rule.RELIANCE, Rule.DUPLICATE_LIMIT, Rule.NO_DISCARD_OUTSIDE_RANGE})


class InvariantViolation(Exception):
    pass


def require_invariant(condition: object, name: str) -> None:
    if not condition:
        raise InvariantViolation(name)


def list_placements(mailbox: Mailbox) -> list[tuple[int, str]]:
    return sorted((family_id, message.folder) for family_id, _, message in list_contents(mailbox))


def list_family_ids(mailbox: Mailbox) -> set[int]:
    return {family_id for family_id, _ in list_placements(mailbox)}


def list_content_ids(mailbox: Mailbox) -> set[int]:
    return {message.content for _, _, message in list_contents(mailbox)}


def list_unrevoked_content_ids(mailbox: Mailbox, messages: set[tuple[MessageId, int]]) -> set[int]:
    """`messages` are pairs of a message id and its content id. Rule 13 exempts only the revoked messages from the invariants."""
    revoked_ids = mailbox.find_revoked_ids()
    return {content_id for message_id, content_id in messages if message_id not in revoked_ids}


def get_state(mailbox: Mailbox) -> object:
    live = mailbox.history[-1]
    return live.families, live.step.context.folders, live.step.context.user_script


class RandomDriver(Driver):
    def __init__(self, seed: int, disabled_rules: frozenset[Rule]) -> None:
        super().__init__(disabled_rules)
        self.random = random.Random(seed)
        self.altered_probability = 0.3

    def draw_script(self, is_user_script: bool = False) -> Script:
        draw = self.random
        targets = tuple(Target(folder, frozenset(draw.choice([[]] * 12 + [[SEEN], [DELETED]])), draw.random() < 0.2)
                        for folder in draw.sample((INBOX, INBOX, JUNK, *ALL_FOLDERS), draw.choice((0, 1, 1, 1, 1, 2))))
        return Script(targets, draw.choice((None,) * 9 + USER_FOLDERS), draw.choice(((), (Target(JUNK),))), draw.random() < 0.2,
                      is_user_script and draw.random() < 0.15)

    def draw_repair(self) -> Repair:
        draw, end = self.random, len(self.mailbox.history)
        start = draw.choice((2, draw.randrange(2, end)))
        positions = range(start, draw.choice((end, end, draw.randint(start + 1, end))))
        committed = [record.verb.repair.undo_number for record in self.mailbox.history if record.verb.repair]
        kind = draw.choice(("filter", "filter", "cancel", "cancel", "both", "revert", "revert"))
        if kind == "revert" and committed:
            return self.create_repair(reverted_undo=draw.choice(committed))
        return self.create_repair(None if kind == "cancel" else self.draw_script(), None if kind == "filter" else draw.choice("XY"), None, positions)

    def run_message_idiom(self, idiom: str, named: Selection, destination: str) -> None:
        match idiom:
            case "move" | "copy":
                self.execute_command(Kind.MOVE if idiom == "move" else Kind.COPY, named, destination)
            case "copy-move":
                self.move_by_copy(named, destination)
            case "copy-mark":
                self.execute_command(Kind.COPY, named, destination)
                self.mark_deleted(named, was_copied=True)
            case "mark":
                self.mark_deleted(named)
            case "undelete":
                self.execute_command(Kind.REMOVE_FLAGS, named, flags=[DELETED])
            case "delete":
                self.delete_messages(named)
            case "mark-read" | "flag":
                self.execute_command(Kind.ADD_FLAGS, named, flags=[SEEN if idiom == "mark-read" else FLAGGED])
            case _ if named[0].is_forwarded:
                pass
            case "append" | "append-move":
                self.append_copy(named[0], destination, changes_bytes=self.random.random() < self.altered_probability)
                self.delete_messages(named[:1] if idiom == "append-move" else ())
            case "open":
                self.open_message(named[0])
            case _:
                self.execute_command({"expunge": Kind.EXPUNGE, "purge": Kind.PURGE, "fetch": Kind.FETCH}[idiom], named)

    def run_folder_idiom(self, names: tuple[str, ...]) -> None:
        source, destination = self.random.sample(names, 2)
        if source not in self.get_folders():
            self.execute_command(Kind.CREATE_FOLDER, folder=source)
        elif destination not in self.get_folders() and self.random.random() < 0.6:
            self.rename_folder(source, destination)
        else:
            self.execute_command(Kind.DELETE_FOLDER, self.select_messages(source), source)

    def draw_selection(self, folders: tuple[str, ...]) -> Selection:
        is_forwarded = bool(self.redirects) and self.random.random() < 0.3
        selections = [named for folder in folders if (named := self.select_messages(folder, is_forwarded))]
        named = self.random.choice(selections) if selections else ()
        return (self.random.choice(named),) if named and self.random.random() < 0.5 else named

    def run_any_action(self, actors: tuple[str, ...] = ("owner", "owner", "owner", "X", "Y"), delivers_email: bool = True) -> None:
        draw, value = self.random, self.random.random()
        self.actor = draw.choice(actors)
        destination = draw.choice(sorted(self.get_folders() & set(ALL_FOLDERS)))
        if value < 0.08:
            self.run_folder_idiom(USER_FOLDERS)
        elif value < 0.11:
            self.set_script(draw.choice((None, self.draw_script(is_user_script=True))))
        elif value < 0.18:
            self.add_removed_messages(draw.choice((Kind.APPEND, Kind.RESTORE)), draw.choice(ALL_FOLDERS), destination)
        elif value < 0.21:
            self.append_new_email(destination, is_import=value >= 0.19)
        elif value < 0.27 and delivers_email:
            email_ids = [record.verb.email_id for record in self.mailbox.history if record.verb.kind is Kind.DELIVER]
            self.deliver_email(self.draw_script(), draw.choice((None, 1, 2)), draw.choice((0, 0, draw.choice(email_ids))))
        elif named := self.draw_selection(ALL_FOLDERS):
            self.run_message_idiom(draw.choice((*MESSAGE_IDIOMS, "open")), named, destination)

    def run_any_history(self, undo_probability: float = 0.2) -> None:
        for _ in range(self.random.randint(1, 3)):
            self.deliver_email(self.draw_script(), self.random.choice((None, 1, 2)))
        for _ in range(self.random.randint(1, 20)):
            if self.random.random() < undo_probability:
                self.commit_repair(self.draw_repair())
            else:
                self.run_any_action()


def check_misfiled_mail(driver: RandomDriver) -> None:
    """Nobody opens the misfiled mail or uses its correct folder. After all other folders are emptied, each email is there once."""
    draw = driver.random
    correct_folder, other_folders = draw.choice((INBOX, "Drafts")), ALL_FOLDERS[1:]
    schedule = draw.choice(("repair", "repair revert repair", "repair revert revert", "repair cancel", "cancel repair", "repair cancel revert",
                            "repair revert cancel repair", "misfile revert", "misfile cancel repair"))
    filters = {"repair": Script((Target(correct_folder),)),
               "misfile": Script(tuple(Target(folder, creates_folder=True) for folder in draw.sample((JUNK, "Trash", "Work"), draw.choice((1, 1, 1, 2)))))}
    for _ in range(draw.randint(1, 3)):
        driver.deliver_email(filters["repair" if "misfile" in schedule else "misfile"])
    expected_ids, is_repaired = list_family_ids(driver.mailbox), False
    for undo_kind in (*schedule.split(), None):
        for _ in range(draw.randint(0, 6)):
            driver.actor, value = draw.choice(("owner", "owner", "X")), draw.random()
            named = driver.draw_selection(other_folders)
            # A user who has seen the repaired mailbox and then moves mail to a disposal folder deletes it deliberately.
            excluded = DISPOSAL_FOLDERS if is_repaired and not (named and named[0].is_forwarded) else frozenset()
            destination = draw.choice(sorted(driver.get_folders() & set(other_folders) - excluded))
            if value < 0.08:
                driver.run_folder_idiom(USER_FOLDERS)
            elif value < 0.16:
                driver.add_removed_messages(draw.choice((Kind.APPEND, Kind.RESTORE)), draw.choice(other_folders), destination)
            elif named:
                driver.run_message_idiom(draw.choice(MESSAGE_IDIOMS), named, destination)
        if undo_kind:
            driver.commit_repair(driver.create_repair(filters.get(undo_kind), "X" if undo_kind == "cancel" else None,
                                                      driver.undo_count if undo_kind == "revert" else None))
            plan = driver.mailbox.compute_plan(2)
            is_repaired = plan[2].placements == (Target(correct_folder),)
    for folder in draw.sample(other_folders, len(other_folders)):
        driver.delete_messages(driver.select_messages(folder))
    driver.execute_command(Kind.EXPUNGE, driver.select_messages(correct_folder))
    placements = list_placements(driver.mailbox)
    require_invariant(expected_ids == list_family_ids(driver.mailbox), "misfiled mail is not lost")
    if correct_folder == INBOX:
        require_invariant(len({(message.content, message.folder) for _, _, message in list_contents(driver.mailbox)}) == len(placements),
                          "misfiled mail ends once")


def check_any_undo(driver: RandomDriver) -> None:
    driver.run_any_history()
    before, repair = driver.mailbox.create_copy(), driver.draw_repair()
    unchanged = before.create_copy()
    unchanged.run_undo(Repair(repair.undo_number), full_replay_start=1)
    require_invariant(get_state(unchanged) == get_state(before), "full replay of an empty repair changes nothing")
    driver.commit_repair(repair)
    after = driver.mailbox
    for start, name in ((1, "affected-only replay equals full replay"), (driver.random.randint(1, len(before.history)), "rewind point is irrelevant")):
        replayed = before.create_copy()
        replayed.run_undo(repair, full_replay_start=start)
        require_invariant(get_state(replayed) == get_state(after), name)
    require_invariant({folder for _, folder in list_placements(after)} | PERMANENT_FOLDERS <= driver.get_folders(), "each message's folder exists")
    for family_id, family in after.history[-1].families.items():
        live_maximum = max(max(record.get_family(family_id).count_messages().values(), default=1) for record in before.history)
        counts = Counter((message.folder, message.content) for message in family.messages.values() if DELETED not in message.flags)
        require_invariant(max(counts.values(), default=0) <= live_maximum, "no new duplicates")
    revoked_ids = after.find_revoked_ids()
    namings = [(record.verb, item) for record in before.history for item in record.verb.named if item.message_id not in revoked_ids]
    seen_ids = {item.family_id for verb, item in namings if verb.actor == "owner"}
    deleted_ids = {item.family_id for verb, item in namings if verb.is_deletion()}
    require_invariant(seen_ids - deleted_ids <= list_family_ids(after), "seen mail that nobody deleted is not lost")
    repeated = after.create_copy()
    repeated.run_undo(driver.create_repair(repair.site_filter, repair.cancelled_actor, repair.reverted_undo, repair.positions), full_replay_start=1)
    require_invariant(get_state(repeated) == get_state(after), "full replay of a repeated undo changes nothing")
    driver.commit_repair(driver.create_repair(reverted_undo=repair.undo_number))
    require_invariant(driver.get_folders() == before.history[-1].step.context.folders, "revert restores the folders")
    for family_id, family in before.history[-1].families.items():
        if not family.guard or family.list_kept_ids():
            require_invariant(after.history[-1].families[family_id].messages == family.messages, "revert restores the messages")


def check_listed_mail(driver: RandomDriver) -> None:
    """After the owner lists the whole mailbox, no series of undos takes the last message of an email that it had."""
    driver.run_any_history()
    driver.actor = "owner"
    for folder in sorted(driver.get_folders()):
        driver.execute_command(Kind.FETCH, driver.select_messages(folder))
    listed = {(message_id, message.content) for _, message_id, message in list_contents(driver.mailbox)}
    for _ in range(2):
        driver.commit_repair(driver.draw_repair())
        require_invariant(list_unrevoked_content_ids(driver.mailbox, listed) <= list_content_ids(driver.mailbox), "listed mail is not lost")


def check_shown_bytes(driver: RandomDriver) -> None:
    """No undo takes the last message of bytes that a client was shown, unless it replays a deletion of that message."""
    driver.altered_probability = 0.8
    driver.deliver_email(driver.draw_script())
    for _ in range(driver.random.randint(2, 14)):
        if (value := driver.random.random()) < 0.25:
            before = driver.mailbox.history[-1]
            shown = {(item.message_id, item.content) for record in driver.mailbox.history for item in record.verb.named
                     if (record.verb.kind is Kind.FETCH or record.verb.actor == "owner") and item.message_id in before.families[item.family_id].messages}
            driver.commit_repair(driver.draw_repair())
            require_invariant(list_unrevoked_content_ids(driver.mailbox, shown) <= list_content_ids(driver.mailbox)
                              | list_deleted_content_ids(driver.mailbox), "shown bytes are not lost")
        elif value < 0.5 and (named := driver.draw_selection(ALL_FOLDERS)):
            driver.actor = driver.random.choice(("owner", "X"))
            driver.run_message_idiom(driver.random.choice(("append-move", "append", "fetch")), named, driver.random.choice((INBOX, JUNK, "Archive")))
        else:
            driver.run_any_action(("owner", "X"), delivers_email=False)


def list_deleted_content_ids(mailbox: Mailbox) -> set[int]:
    """Returns the bytes whose last live message a removal in force has taken."""
    plan = mailbox.compute_plan(1)
    return {item.content for position, record in enumerate(mailbox.history) for item in record.verb.named
            if record.verb.kind in REMOVALS and not plan[position].is_cancelled
            and all(message.content != item.content or key == item.message_id for key, message in record.families[item.family_id].messages.items())}


def check_remaining_message(driver: RandomDriver) -> None:
    """The owner deletes one message of an email and relies on another, which no verb may have named."""
    driver.run_any_history()
    driver.actor = "owner"
    for item in driver.draw_selection(ALL_FOLDERS)[:1]:
        if len(driver.mailbox.history[-1].families[item.family_id].messages) > 1:
            driver.delete_messages((item,))
            remaining_ids = set(driver.mailbox.history[-1].families[item.family_id].messages)
            driver.commit_repair(driver.draw_repair())
            require_invariant(item.family_id in list_family_ids(driver.mailbox) or remaining_ids <= driver.mailbox.find_revoked_ids(),
                              "deleting one of two messages does not lose the email")


def check_cancellation(driver: RandomDriver) -> None:
    driver.run_any_history(undo_probability=0)
    before = list_contents(driver.mailbox)
    family_ids = list_family_ids(driver.mailbox)
    for _ in range(driver.random.randint(1, 8)):
        driver.run_any_action(("intruder",), delivers_email=False)
    exact = driver.mailbox.create_copy()
    exact.run_undo(driver.create_repair(cancelled_actor="intruder"))
    original_contents = {message.content for _, _, message in before}
    # An upload with other bytes that the intruder has fetched stays in Junk, like a new email.
    shown_uploads = {item.content for record in driver.mailbox.history if record.verb.kind is Kind.FETCH
                     for item in record.verb.named} - original_contents
    require_invariant([(family_id, key, message) for family_id, key, message in list_contents(exact)
                       if family_id in family_ids and (message.content not in shown_uploads or message.folder != JUNK)] == before,
                      "cancellation restores the messages")
    driver.actor = "owner"
    marked_folders = driver.random.sample(ALL_FOLDERS, driver.random.choice((0, 3)))
    for folder in marked_folders:
        driver.execute_command(Kind.ADD_FLAGS, driver.select_messages(folder), flags=[SEEN])
    for folder in sorted(DISPOSAL_FOLDERS):
        driver.delete_messages(driver.select_messages(folder))
    driver.commit_repair(driver.create_repair(cancelled_actor="intruder"))
    # A cancelled copy that the owner marks read can stay in place of its source, so the folder is then not compared.
    expected, actual = ({(family_id, None if marked_folders else message.folder) for family_id, _, message in contents
                         if message.is_kept() and message.content in original_contents} for contents in (before, list_contents(driver.mailbox)))
    require_invariant(expected <= actual, "emptying the trash does not defeat a cancellation")


def check_second_upload(driver: RandomDriver) -> None:
    driver.run_any_history(undo_probability=0)
    expected_counts = Counter(message.content for _, _, message in list_contents(driver.mailbox))
    # The earlier history expires, so that only the purged messages are uploaded again.
    driver.mailbox.history[:-1] = [Mailbox().history[0]] * (len(driver.mailbox.history) - 1)
    start, folder = len(driver.mailbox.history), driver.random.choice(sorted(driver.get_folders()))
    driver.actor = "purge"
    driver.execute_command(Kind.PURGE, driver.select_messages(folder))
    driver.actor = "owner"
    driver.add_removed_messages(driver.random.choice((Kind.APPEND, Kind.RESTORE)), folder, driver.random.choice((folder, "Recovered")))
    driver.commit_repair(driver.create_repair(cancelled_actor="purge", positions=range(start, len(driver.mailbox.history))))
    require_invariant(Counter(message.content for _, _, message in list_contents(driver.mailbox)) == expected_counts, "uploaded mail is not doubled")


def check_cancelled_import(driver: RandomDriver) -> None:
    """After any verbs and undos, cancelling an import leaves its bytes only in emails that another verb has appended."""
    driver.run_any_history()
    driver.actor, family_id = "import", len(driver.mailbox.history)
    driver.append_new_email(driver.random.choice(ALL_FOLDERS), is_import=True)
    driver.run_any_history()
    before, repair = driver.mailbox.history[-1].families[family_id], driver.create_repair(cancelled_actor="import")
    driver.commit_repair(repair)
    reverted = driver.mailbox.create_copy()
    reverted.run_undo(driver.create_repair(reverted_undo=repair.undo_number))
    if not before.guard or before.list_kept_ids():
        require_invariant(reverted.history[-1].families[family_id].messages == before.messages, "revert restores a cancelled import")
    for folder in ALL_FOLDERS:
        driver.add_removed_messages(Kind.RESTORE, folder, INBOX)
    for position, ordinal in driver.mailbox.history[-1].families[family_id].messages:
        while (verb := driver.mailbox.history[position].verb).kind is not Kind.APPEND:
            position, ordinal = verb.named[ordinal].message_id if verb.kind is Kind.COPY else verb.restored_ids[ordinal]
        require_invariant(position != family_id, "a cancelled import leaves no message")


def check_commit_order(driver: RandomDriver) -> None:
    driver.run_any_history()
    results = []
    for repairs in itertools.permutations([driver.draw_repair() for _ in range(driver.random.choice((2, 2, 3)))]):
        mailbox = driver.mailbox.create_copy()
        for repair in repairs:
            mailbox.run_undo(repair)
        results.append(mailbox)
    require_invariant(all(list_family_ids(mailbox) == list_family_ids(results[0]) for mailbox in results), "commit order does not decide a loss")
    # A guarded family without a kept message awaits its return, which one order can apply early.
    awaiting_ids = {family_id for family_id, family in driver.mailbox.history[-1].families.items() if family.guard and not family.list_kept_ids()}
    kept_ids = [awaiting_ids | {family_id for family_id, _, message in list_contents(mailbox) if message.is_kept()} for mailbox in results]
    require_invariant(all(family_ids == kept_ids[0] for family_ids in kept_ids), "commit order does not decide whether an email is kept")
    # Rule 11 reads the live state between the cutovers, so the further messages of an email can depend on the order.
    excluded_ids = {family_id for mailbox in results for record in mailbox.history[len(driver.mailbox.history) - 1:]
                    for family_id, family in record.families.items() if len(family.messages) > 1}
    placements = [[entry for entry in list_placements(mailbox) if entry[0] not in excluded_ids | awaiting_ids] for mailbox in results]
    require_invariant(all(entries == placements[0] for entries in placements), "commit order does not change the folder of an only message")


def check_upgrade(driver: RandomDriver) -> None:
    present_rules, driver.mailbox.disabled_rules = driver.mailbox.disabled_rules, EARLIER_RELEASE
    driver.run_any_history(undo_probability=0.3)
    repair = driver.draw_repair()
    driver.commit_repair(repair)
    driver.mailbox.disabled_rules = present_rules
    before = get_state(driver.mailbox)
    driver.commit_repair(driver.create_repair(repair.site_filter, repair.cancelled_actor, repair.reverted_undo, repair.positions))
    require_invariant(get_state(driver.mailbox) == before, "repeating an earlier release's undo changes nothing")
    check_listed_mail(driver)


def check_revert_after_upgrade(driver: RandomDriver) -> None:
    present_rules, driver.mailbox.disabled_rules = driver.mailbox.disabled_rules, EARLIER_RELEASE
    driver.run_any_history(undo_probability=0)
    before = list_contents(driver.mailbox)
    driver.commit_repair(driver.draw_repair())
    driver.mailbox.disabled_rules = present_rules
    driver.commit_repair(driver.create_repair(reverted_undo=1))
    require_invariant(list_contents(driver.mailbox) == before, "reverting an earlier release's undo restores the messages")


def check_deliberate_deletion(driver: RandomDriver) -> None:
    """Mail that its owner reads, or deletes from INBOX, stays deleted, whenever the repair commits."""
    draw = driver.random
    move, folder = draw.choice(("move", "copy-move")), draw.choice((JUNK, "Work"))
    steps = draw.choice(([f"open {folder}", f"{move} {folder} Archive"], [f"{move} {folder} INBOX", f"{move} INBOX Archive"]))
    steps += [*draw.choice((["delete Archive"], [f"{move} Archive Trash", "delete Trash"]))]
    repair_index = draw.randint(1, len(steps))
    steps.insert(repair_index, f"repair INBOX; {move} INBOX Archive" if repair_index == 1 else "repair INBOX")
    require_invariant(run_steps("; ".join([f"deliver {folder}", *steps]), driver.mailbox.disabled_rules) == "", "deliberate deletion holds")


def check_move_idioms(driver: RandomDriver) -> None:
    """A client without MOVE keeps the same emails as one that has it."""
    draw, folders = driver.random, (INBOX, JUNK, "Trash", "Work", "Archive")
    steps = [f"deliver {draw.choice(folders)}"]
    for _ in range(draw.randint(2, 8)):
        current = run_steps("; ".join(steps), driver.mailbox.disabled_rules).split("\\")[0] or JUNK
        destination, actor = draw.choice([folder for folder in folders if folder != current]), draw.choice(("", "", "X "))
        steps.append(draw.choice([f"{actor}move {current} {destination}"] * 5 + [f"{actor}delete {current}", f"open {current}",
                                 f"add {current} {SEEN}", f"repair {destination}", "repair INBOX", "cancel", "revert"]))
    results = [run_steps("; ".join(steps).replace("move", idiom), driver.mailbox.disabled_rules) for idiom in ("move", "copy-move")]
    require_invariant(bool(results[0]) == bool(results[1]), "move idiom does not decide a loss")
    require_invariant([word.split("\\")[0] for word in results[0].split()] == [word.split("\\")[0] for word in results[1].split()],
                      "move idiom does not change the folder")


CHECKS: tuple[Callable[[RandomDriver], None], ...] = (
    check_misfiled_mail, check_any_undo, check_listed_mail, check_shown_bytes, check_remaining_message, check_cancellation,
    check_second_upload, check_cancelled_import, check_commit_order, check_upgrade, check_revert_after_upgrade, check_deliberate_deletion,
    check_move_idioms)


def find_violations(seed: int, disabled_rules: frozenset[Rule] = frozenset()) -> list[str]:
    violations = []
    for check in CHECKS:
        try:
            check(RandomDriver(seed, disabled_rules))
        except InvariantViolation as violation:
            violations.append(str(violation))
    return violations


def count_failed_examples(rule: Rule) -> int:
    failure_count = 0
    for case in ALL_CASES:
        try:
            failure_count += run_steps(case.steps, [rule]) != case.expected
        except (AssertionError, IndexError):  # IndexError: a step found no message to upload.
            failure_count += 1
    return failure_count


def run_checks() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=2000, help=f"each seed gives {len(CHECKS)} histories")
    parser.add_argument("--process-count", type=int, default=16)
    parser.add_argument("--mutations", action="store_true")
    arguments = parser.parse_args()
    seeds, has_failed = range(arguments.first_seed, arguments.first_seed + arguments.seed_count), False
    with Pool(arguments.process_count) as pool:
        results = pool.map(find_violations, seeds)
        for name, count in Counter(itertools.chain(*results)).items():
            print(f"VIOLATED {count} times: {name}; seeds {[seed for seed, names in zip(seeds, results) if name in names][:5]}")
            has_failed = True
        print(f"{len(seeds) * len(CHECKS)} histories")
        for rule in list(Rule) if arguments.mutations else []:
            counts = Counter(itertools.chain(*pool.starmap(find_violations, [(seed, frozenset({rule})) for seed in seeds])))
            example_count = count_failed_examples(rule)
            print(f"without {rule.name}: {example_count} examples fail; {dict(counts.most_common(2))}")
            has_failed |= not counts and not example_count
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(run_checks())
