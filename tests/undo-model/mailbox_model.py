"""Executable model of docs/design/undo-rules.md, and of the planned clauses in README.md, for one mailbox.

A `Record` holds the whole live state after its verb. The server derives the same data from message images and layout events.
The model omits UIDs, notices, subscriptions, mailbox deletion, rescans and expiry. It treats `ConfirmSeen` as a `SetFlags`,
and every delivery that is not discarded tracks its `duplicate` id. A `redirect` has one address and is sent at once.
"""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass, field, replace
from enum import Enum, auto
from typing import Iterable

INBOX, JUNK = "INBOX", "Junk"
PERMANENT_FOLDERS = frozenset({INBOX, JUNK, "Trash", "Sent", "Drafts", "Archive"})
DISPOSAL_FOLDERS = frozenset({JUNK, "Trash", "Bin"})
DELETED, SEEN, FLAGGED = "\\Deleted", "\\Seen", "\\Flagged"
MessageId = tuple[int, int]  # Position and ordinal.


class Kind(Enum):
    DELIVER = auto()
    APPEND = auto()
    RESTORE = auto()
    FETCH = auto()
    ADD_FLAGS = auto()
    REMOVE_FLAGS = auto()
    COPY = auto()
    MOVE = auto()
    EXPUNGE = auto()
    PURGE = auto()
    CREATE_FOLDER = auto()
    RENAME_FOLDER = auto()
    DELETE_FOLDER = auto()
    SET_SCRIPT = auto()
    CUTOVER = auto()


REMOVALS = (Kind.EXPUNGE, Kind.PURGE, Kind.DELETE_FOLDER)
TRANSFERS = (Kind.MOVE, Kind.COPY, Kind.APPEND)


class Rule(Enum):
    """The clauses that a mutation check can disable."""

    NO_DISCARD_OUTSIDE_RANGE = auto()
    UNSENT_REDIRECT_KEEPS = auto()
    REDIRECT_ONCE = auto()
    FOLDER_DEPENDENCY = auto()
    REVERTED_CHANGES_ARE_AFFECTED = auto()
    START_BEFORE_SPANS = auto()
    RECORDED_SKIP = auto()
    EXPUNGE_NEEDS_FLAG = auto()
    PURGE_NEEDS_FOLDER = auto()
    FLAGGING_MOVES = auto()
    TRANSFER_CLEARS_DELETED = auto()
    OTHER_BYTES_ARE_REINSTATED = auto()
    OTHER_BYTES_SAVE_IMAGES = auto()
    SUBSTITUTION = auto()
    REINSTATEMENT = auto()
    REINSTATEMENT_KEEPS_FLAGS = auto()
    REVOCATION = auto()
    REPLACEMENT = auto()
    GUARD_AT_DELIVERY = auto()
    GUARD_AT_CANCELLED_VERB = auto()
    GUARD_AT_CUTOVER = auto()
    GUARD_AT_FORWARDED_DELETION = auto()
    END_BY_OPENING = auto()
    OPENING_NEEDS_KEPT_MESSAGE = auto()
    END_BY_RESCUE = auto()
    RESCUE_NEEDS_UNDELETED_MESSAGE = auto()
    APPEND_IS_NO_DISPOSAL = auto()
    END_AT_HOME = auto()
    APPEND_NEEDS_SOURCE_AT_HOME = auto()
    END_BY_DISPOSAL = auto()
    END_NEEDS_CURRENT_UID = auto()
    END_NEEDS_LAST_MESSAGE = auto()
    RETURN_AT_CUTOVER = auto()
    RETURN_LIVE = auto()
    RETURN_IN_REPLAY = auto()
    RELIANCE = auto()
    RELIANCE_ON_KEPT_MESSAGE = auto()
    RELIANCE_ON_EDITION = auto()
    RELIANCE_ON_EQUAL_BYTES = auto()
    SEVERAL_MESSAGES = auto()
    IMAGE_OUTSIDE_HOME = auto()
    IMAGE_OF_REMOVED_MESSAGE = auto()
    IMAGE_FOLLOWS_COPY = auto()
    EXCESS_PREFERS_UNMATCHED = auto()
    DUPLICATE_LIMIT = auto()
    LIMIT_KEEPS_EXISTING_DUPLICATES = auto()


@dataclass(frozen=True)
class Message:
    content: int  # Equal values stand for equal bytes.
    folder: str
    flags: frozenset[str] = frozenset()

    def is_kept(self) -> bool:
        return self.folder not in DISPOSAL_FOLDERS and DELETED not in self.flags


@dataclass(frozen=True)
class Guard:
    folder: str | None  # None once the folder is deleted.
    had_seen_flag: bool
    is_from_forwarding: bool = False  # A forwarded deletion started the guard.

    @property
    def home(self) -> str:
        return INBOX if self.folder is None or self.folder in DISPOSAL_FOLDERS else self.folder

    @property
    def is_home_deleted(self) -> bool:
        return self.home != self.folder

    def has_same_home(self, other: Guard | None) -> bool:
        return other is not None and (self.home, self.is_home_deleted, self.is_from_forwarding) == (other.home, other.is_home_deleted, other.is_from_forwarding)


@dataclass
class Family:
    messages: dict[MessageId, Message] = field(default_factory=dict)
    guard: Guard | None = None

    def list_kept_ids(self) -> list[MessageId]:
        return sorted(message_id for message_id, message in self.messages.items() if message.is_kept())

    def count_messages(self) -> Counter[tuple[str, int]]:
        return Counter((message.folder, message.content) for message in self.messages.values())


@dataclass(frozen=True)
class Target:
    folder: str
    flags: frozenset[str] = frozenset()
    creates_folder: bool = False


Verdict = tuple[Target, ...]
KEEP: Verdict = (Target(INBOX),)


@dataclass(frozen=True)
class Script:
    targets: Verdict = KEEP
    required_folder: str | None = None  # `mailboxexists`: without this folder, the verdict is `fallback_targets`.
    fallback_targets: Verdict = KEEP
    discards_duplicates: bool = False
    redirects: bool = False  # A user's `redirect` without `:copy`.

    def compute_verdict(self, context: Context, duplicate_id: int | None) -> Verdict:
        if self.redirects or (self.discards_duplicates and duplicate_id in context.duplicate_ids):
            return ()
        return self.targets if self.required_folder is None or self.required_folder in context.folders else self.fallback_targets


@dataclass(frozen=True)
class Repair:
    undo_number: int
    positions: range = range(0)
    site_filter: Script | None = None
    cancelled_actor: str | None = None  # A client address or an operation id.
    reverted_undo: int | None = None


@dataclass(frozen=True)
class NamedMessage:
    family_id: int
    message_id: MessageId
    content: int
    observed_folder: str
    is_forwarded: bool = False
    is_skipped: bool = False


@dataclass(frozen=True)
class Verb:
    kind: Kind
    actor: str = "owner"
    named: tuple[NamedMessage, ...] = ()
    folder: str = ""  # The destination, or the folder that is created or deleted.
    source_folder: str = ""  # RENAME_FOLDER.
    flags: frozenset[str] = frozenset()
    is_opening: bool = False
    created: tuple[tuple[int, Message], ...] = ()  # APPEND, RESTORE: the family id and the message of each ordinal.
    restored_ids: tuple[MessageId, ...] = ()  # RESTORE: the removed message of each ordinal, which identifies its email.
    is_import: bool = False  # APPEND.
    edition_of: int = 0  # APPEND: a family with the same Message-ID as the new one.
    script: Script | None = None  # DELIVER: the site filter. SET_SCRIPT: the user's script.
    email_id: int = 0  # DELIVER: the position of the first delivery.
    duplicate_id: int | None = None
    repair: Repair | None = None
    span_start: int = 0  # CUTOVER.
    redirected_email_ids: frozenset[int] = frozenset()  # CUTOVER: the emails that it adds to the outbox.

    def is_deletion(self) -> bool:
        return (self.kind in REMOVALS or (self.kind is Kind.ADD_FLAGS and DELETED in self.flags)
                or (self.kind is Kind.MOVE and self.folder in DISPOSAL_FOLDERS))


@dataclass(frozen=True)
class Context:
    """The state that a plan computes. It never depends on messages."""

    folders: frozenset[str] = PERMANENT_FOLDERS
    user_script: Script | None = None
    duplicate_ids: frozenset[int] = frozenset()
    filed_email_ids: frozenset[int] = frozenset()


@dataclass(frozen=True)
class PlanStep:
    context: Context  # After the verb.
    is_cancelled: bool = False
    placements: Verdict = ()  # The resulting folders and flags of a delivery.
    verdict: Verdict = ()
    is_redirected: bool = False


@dataclass(frozen=True)
class Record:
    verb: Verb
    step: PlanStep
    families: dict[int, Family]

    def get_family(self, family_id: int) -> Family:
        return self.families.get(family_id) or Family()


class FamilyTimeline:
    """Rules 4 to 12 for one family. Live writes and replay share this class."""

    def __init__(self, family_id: int, initial: Family, disabled_rules: frozenset[Rule], revoked_ids: frozenset[MessageId] = frozenset()) -> None:
        self.family_id = family_id
        self.revoked_ids = revoked_ids
        self.messages = dict(initial.messages)
        self.state = Family(self.messages, initial.guard)
        self.disabled_rules = disabled_rules
        self.limits = initial.count_messages()
        self.last_removed: tuple[MessageId, Message] | None = None
        self.saved_images: dict[MessageId, Message] = {}
        self.removed_image_ids: set[MessageId] = set()  # The images whose messages an earlier cutover removed live.

    def is_enabled(self, rule: Rule) -> bool:
        return rule not in self.disabled_rules

    def apply_live_verb(self, position: int, verb: Verb, step: PlanStep, before: Family) -> None:
        named = [item for item in verb.named if item.family_id == self.family_id]
        self.apply_verb(position, verb, named, step, step, before)
        if named and (verb.kind in REMOVALS or named[0].is_forwarded) and self.is_enabled(Rule.RETURN_LIVE):
            self.return_message()

    def replay_record(self, position: int, previous: Record, record: Record, step: PlanStep, edition_ids: set[int]) -> None:
        """`edition_ids` are the other families with the same Message-ID."""
        verb, folders = record.verb, step.context.folders
        before, after = previous.get_family(self.family_id), record.get_family(self.family_id)
        named = [item for item in verb.named if item.family_id == self.family_id]
        previous_messages = dict(self.messages)
        deletes_edition = bool(before.list_kept_ids()) and not self.state.guard and self.is_enabled(Rule.RELIANCE_ON_EDITION) and any(
            item.family_id in edition_ids and previous.families[item.family_id].messages[item.message_id].is_kept() for item in verb.named)
        if verb.kind is Kind.CUTOVER:
            self.restore_saved_images()
            self.remove_duplicates(before, folders)
            self.saved_images = {key: image for key, image in self.saved_images.items() if self.messages.get(key) != after.messages.get(key)}
        elif not step.is_cancelled:
            self.apply_verb(position, verb, named, step, record.step, before)
        self.removed_image_ids &= self.saved_images.keys()
        guard_rule = (Rule.GUARD_AT_CANCELLED_VERB if step.is_cancelled else Rule.GUARD_AT_CUTOVER if verb.kind is Kind.CUTOVER
                      else Rule.GUARD_AT_DELIVERY if verb.kind is Kind.DELIVER else None)
        if guard_rule and self.is_enabled(guard_rule):
            self.start_guard(previous_messages, before, after, verb, step)
        if after.list_kept_ids() and self.is_enabled(Rule.RETURN_IN_REPLAY):
            self.return_message()
        if (named or deletes_edition) and verb.is_deletion() and not step.is_cancelled and self.is_enabled(Rule.RELIANCE):
            had_kept_message = deletes_edition or any(message.is_kept() for message in previous_messages.values())
            self.reinstate_relied_message(named, before, after, folders, had_kept_message)
        self.limits = after.count_messages() | (self.limits & self.state.count_messages())

    def finish_replay(self, live: Family, folders: frozenset[str]) -> None:
        self.restore_saved_images()
        self.remove_duplicates(live, folders)
        if self.state != live and self.is_enabled(Rule.RETURN_AT_CUTOVER):
            self.return_message()

    def apply_verb(self, position: int, verb: Verb, named: list[NamedMessage], step: PlanStep, live_step: PlanStep, live: Family) -> None:
        """Rule 4. `live` is the live family before `verb`."""
        if verb.kind is Kind.DELIVER and verb.email_id == self.family_id and not self.messages:
            self.deliver_email(step.placements, live_step.placements)
        for item in named:
            if item.message_id not in self.messages and item.message_id not in self.revoked_ids:
                self.supply_missing_message(verb, item, live, step.context.folders)
        named = [item for item in named if item.message_id in self.messages]
        kept_ids = {*live.list_kept_ids(), *self.state.list_kept_ids()}
        for item in named:
            self.apply_to_message(verb, item, (position, verb.named.index(item)), step.context.folders, live)
        for ordinal, (family_id, message) in enumerate(verb.created):
            if family_id == self.family_id and (position, ordinal) not in self.revoked_ids:
                self.add_message((position, ordinal), message, live)
        if named and self.state.guard and self.is_guard_ended(self.state.guard, verb, named, live, kept_ids):
            self.state.guard = None
        if verb.kind is Kind.RENAME_FOLDER:
            self.move_folder_contents(verb.source_folder, verb.folder)
        elif verb.kind is Kind.DELETE_FOLDER:
            self.move_folder_contents(verb.folder, INBOX)

    def deliver_email(self, placements: Verdict, live_placements: Verdict) -> None:
        live_ordinals = {target.folder: ordinal for ordinal, target in enumerate(live_placements)}
        used_ordinals = {live_ordinals.get(target.folder) for target in placements}
        free_ordinals = (ordinal for ordinal in range(len(placements)) if ordinal not in used_ordinals)
        for target in sorted(placements, key=lambda target: target.folder != INBOX):
            ordinal = live_ordinals[target.folder] if target.folder in live_ordinals else next(free_ordinals)
            self.messages[self.family_id, ordinal] = Message(self.family_id, target.folder, target.flags)

    def apply_to_message(self, verb: Verb, item: NamedMessage, copy_id: MessageId, folders: frozenset[str], live: Family) -> None:
        message_id, message = item.message_id, self.messages[item.message_id]
        is_skipped = item.is_skipped and self.is_enabled(Rule.RECORDED_SKIP)
        if (image := self.saved_images.get(message_id)) and not is_skipped and (
                verb.is_opening or (verb.kind in TRANSFERS and verb.folder not in DISPOSAL_FOLDERS)
                or (item.is_forwarded and verb.kind is Kind.ADD_FLAGS and DELETED in verb.flags)
                or (verb.is_deletion() and verb.kind is not Kind.EXPUNGE
                    and (item.observed_folder == image.folder or (item.observed_folder == INBOX and message_id not in self.removed_image_ids)))):
            del self.saved_images[message_id]
        if item.is_forwarded and verb.is_deletion() and message.is_kept() and self.is_enabled(Rule.GUARD_AT_FORWARDED_DELETION):
            self.state.guard = self.state.guard or Guard(message.folder, SEEN in message.flags, is_from_forwarding=True)
        if verb.kind is Kind.ADD_FLAGS:
            if FLAGGED in verb.flags and message.folder in DISPOSAL_FOLDERS and self.is_enabled(Rule.FLAGGING_MOVES):
                message = replace(message, folder=item.observed_folder if item.observed_folder in folders else INBOX)
            self.messages[message_id] = replace(message, flags=message.flags | (verb.flags - {DELETED} if is_skipped else verb.flags))
        elif verb.kind is Kind.REMOVE_FLAGS:
            self.messages[message_id] = replace(message, flags=message.flags - verb.flags)
        elif verb.kind in (Kind.MOVE, Kind.COPY) and not is_skipped:
            if DELETED not in live.messages[message_id].flags and self.is_enabled(Rule.TRANSFER_CLEARS_DELETED):
                message = replace(message, flags=message.flags - {DELETED})
            self.messages[message_id if verb.kind is Kind.MOVE else copy_id] = replace(message, folder=verb.folder)
        elif verb.kind is Kind.EXPUNGE and DELETED not in message.flags and self.is_enabled(Rule.EXPUNGE_NEEDS_FLAG):
            return
        elif verb.kind is Kind.PURGE and message.folder != item.observed_folder and self.is_enabled(Rule.PURGE_NEEDS_FOLDER):
            return
        elif verb.kind in REMOVALS:
            self.last_removed = message_id, self.messages.pop(message_id)
            if message_id in self.saved_images and self.is_enabled(Rule.IMAGE_FOLLOWS_COPY):
                self.transfer_image(message_id, message.content, {item.message_id for item in verb.named})

    def transfer_image(self, removed_id: MessageId, content: int, named_ids: set[MessageId]) -> None:
        """Rule 12: completes a move by COPY or APPEND to a disposal folder."""
        copy_ids = [key for key, message in self.messages.items() if key > removed_id and key not in named_ids and key not in self.saved_images
                    and message.content == content and message.folder in DISPOSAL_FOLDERS]
        if copy_ids:
            self.move_image(removed_id, max(copy_ids))

    def move_image(self, old_id: MessageId, new_id: MessageId) -> None:
        if old_id in self.saved_images:
            self.saved_images[new_id] = self.saved_images.pop(old_id)
        if old_id in self.removed_image_ids:
            self.removed_image_ids = self.removed_image_ids - {old_id} | {new_id}

    def move_folder_contents(self, source: str, destination: str) -> None:
        for messages in (self.messages, self.saved_images):
            messages.update({key: replace(message, folder=destination) for key, message in messages.items() if message.folder == source})
        if self.state.guard and self.state.guard.folder == source:
            self.state.guard = replace(self.state.guard, folder=None if destination == INBOX else destination)

    def find_unmatched_id(self, content: int, folder: str, live: Family, excluded_position: int = 0) -> MessageId | None:
        """Returns a message with `content` that `live` lacks: one in `folder` if possible, and then the oldest."""
        candidates = [(message.folder != folder, message_id) for message_id, message in self.messages.items()
                      if message.content == content and message_id not in live.messages and message_id[0] != excluded_position]
        return min(candidates)[1] if candidates else None

    def has_content(self, content: int) -> bool:
        return any(message.content == content for message in self.messages.values())

    def supply_missing_message(self, verb: Verb, item: NamedMessage, live: Family, folders: frozenset[str]) -> None:
        """Rule 5."""
        has_content = self.has_content(item.content)
        awaits_return = not self.messages and self.state.guard and self.last_removed and self.last_removed[1].content == item.content
        if verb.kind in REMOVALS or (verb.kind is Kind.FETCH and (has_content or awaits_return)):
            return
        if not has_content:
            self.return_message()
            has_content = self.has_content(item.content)
        if self.messages and not has_content:
            if not self.is_enabled(Rule.OTHER_BYTES_ARE_REINSTATED):
                return
            if self.is_enabled(Rule.OTHER_BYTES_SAVE_IMAGES):
                self.saved_images.update({key: self.messages[key] for key in self.state.list_kept_ids()
                                          if key not in live.list_kept_ids() or live.messages[key].folder != self.messages[key].folder})
        unmatched_id = self.find_unmatched_id(item.content, item.observed_folder, live)
        if unmatched_id and self.is_enabled(Rule.SUBSTITUTION):
            self.messages[item.message_id] = self.messages.pop(unmatched_id)
            self.move_image(unmatched_id, item.message_id)
        elif self.is_enabled(Rule.REINSTATEMENT):
            folder = item.observed_folder if has_content and item.observed_folder in folders else JUNK
            flags = {flag for message in self.messages.values() for flag in message.flags
                     if message.content == item.content and self.is_enabled(Rule.REINSTATEMENT_KEEPS_FLAGS)}
            self.messages[item.message_id] = Message(item.content, folder, live.messages[item.message_id].flags & flags - {DELETED})

    def add_message(self, message_id: MessageId, message: Message, live: Family) -> None:
        """Rule 6."""
        unmatched_id = self.find_unmatched_id(message.content, message.folder, live, message_id[0])
        if unmatched_id and self.is_enabled(Rule.REPLACEMENT):
            message = replace(message, flags=message.flags | (self.messages.pop(unmatched_id).flags - {DELETED}))
            self.saved_images.pop(unmatched_id, None)
        self.messages[message_id] = message

    def start_guard(self, previous_messages: dict[MessageId, Message], before: Family, after: Family, verb: Verb, step: PlanStep) -> None:
        """Rule 7. `before` and `after` are the live family around the record."""
        def get_kept_folders(family: Family) -> dict[MessageId, str]:
            return {message_id: family.messages[message_id].folder for message_id in family.list_kept_ids()}

        live_folders = get_kept_folders(after)
        if get_kept_folders(before) == live_folders and self.messages.keys() <= previous_messages.keys():
            return
        kept_folders = get_kept_folders(self.state)
        for message_id, folder in kept_folders.items():
            if live_folders.get(message_id) != folder:
                self.state.guard = self.state.guard or Guard(folder, SEEN in self.messages[message_id].flags)
                was_removed = (verb.kind is Kind.CUTOVER and message_id in before.messages and message_id not in after.messages
                               and bool(after.messages.keys() & before.messages.keys()) and self.is_enabled(Rule.IMAGE_OF_REMOVED_MESSAGE))
                if (was_removed or (len(kept_folders) > 1 and self.is_enabled(Rule.SEVERAL_MESSAGES))
                        or (step.is_cancelled and folder != self.state.guard.home and self.is_enabled(Rule.IMAGE_OUTSIDE_HOME))):
                    self.saved_images[message_id] = self.messages[message_id]
                if was_removed:
                    self.removed_image_ids.add(message_id)

    def restore_saved_images(self) -> None:
        """Rule 12."""
        kept_ids = self.state.list_kept_ids()
        self.messages.update({key: image for key, image in self.saved_images.items() if key not in kept_ids})

    def is_guard_ended(self, guard: Guard, verb: Verb, named: list[NamedMessage], live: Family, kept_ids: set[MessageId]) -> bool:
        """Rule 8. `kept_ids` were kept before `verb`, live or on this timeline."""
        if named[0].is_forwarded and self.is_enabled(Rule.END_NEEDS_CURRENT_UID):
            return False
        if verb.is_opening:
            return self.is_enabled(Rule.END_BY_OPENING) and (bool(self.state.list_kept_ids()) or not self.is_enabled(Rule.OPENING_NEEDS_KEPT_MESSAGE))
        if verb.kind in TRANSFERS and verb.folder in (INBOX, guard.home) and self.is_enabled(Rule.END_BY_RESCUE):
            return any(DELETED not in self.messages[item.message_id].flags for item in named) or not self.is_enabled(Rule.RESCUE_NEEDS_UNDELETED_MESSAGE)
        if verb.kind is Kind.APPEND and verb.folder in DISPOSAL_FOLDERS and self.is_enabled(Rule.APPEND_IS_NO_DISPOSAL):
            return False
        if kept_ids - {item.message_id for item in named} and self.is_enabled(Rule.END_NEEDS_LAST_MESSAGE):
            return False
        known_folders = (guard.home,) if verb.kind is Kind.PURGE else (INBOX, guard.home)
        if verb.kind is Kind.APPEND and self.messages[named[0].message_id].folder not in known_folders and self.is_enabled(Rule.APPEND_NEEDS_SOURCE_AT_HOME):
            return False
        if named[0].observed_folder in known_folders and verb.kind is not Kind.EXPUNGE and (verb.kind in TRANSFERS or verb.is_deletion()):
            return self.is_enabled(Rule.END_AT_HOME)
        return verb.kind in TRANSFERS and verb.folder in DISPOSAL_FOLDERS and guard.has_same_home(live.guard) and self.is_enabled(Rule.END_BY_DISPOSAL)

    def return_message(self) -> None:
        """Rule 9."""
        guard = self.state.guard
        if guard is None or self.state.list_kept_ids():
            return
        candidate = min(self.messages.items(), key=lambda item: (item[1].folder != guard.home, item[0]), default=self.last_removed)
        self.restore_saved_images()
        if candidate and not self.state.list_kept_ids():
            message_id, message = candidate
            cleared_flags = {DELETED} if guard.had_seen_flag else {DELETED, SEEN}
            self.messages[message_id] = Message(message.content, guard.home, message.flags - cleared_flags)

    def reinstate_relied_message(self, named: list[NamedMessage], before: Family, live: Family, folders: frozenset[str], had_kept_message: bool) -> None:
        """Rule 10. `before` and `live` are the live family before and after the deletion."""
        missing_ids = live.messages.keys() - self.messages.keys()
        if had_kept_message and self.is_enabled(Rule.RELIANCE_ON_KEPT_MESSAGE):
            missing_ids |= set(before.list_kept_ids()) & set(live.list_kept_ids())
        missing_ids -= self.revoked_ids | {item.message_id for item in named}
        if not self.state.guard and not self.state.list_kept_ids():
            self.reinstate_live_message(missing_ids, live, folders)
        for item in named:
            if self.messages and not self.has_content(item.content) and self.is_enabled(Rule.RELIANCE_ON_EQUAL_BYTES):
                self.reinstate_live_message({key for key in missing_ids if live.messages[key].content == item.content}, live, folders)

    def reinstate_live_message(self, candidate_ids: set[MessageId], live: Family, folders: frozenset[str]) -> None:
        if candidate_ids:
            message_id = min(candidate_ids, key=lambda key: (not live.messages[key].is_kept(), key))
            message = live.messages[message_id]
            self.messages[message_id] = message if message.folder in folders else replace(message, folder=JUNK)

    def remove_duplicates(self, live: Family, folders: frozenset[str]) -> None:
        """Rule 11. `live` is the live family before the cutover."""
        limits = self.limits if self.is_enabled(Rule.LIMIT_KEEPS_EXISTING_DUPLICATES) else live.count_messages()
        while self.is_enabled(Rule.DUPLICATE_LIMIT) and (excess_id := self.find_excess_id(live, limits)):
            message, live_message = self.messages.pop(excess_id), live.messages.get(excess_id)
            if live_message and live_message.folder in folders:
                self.messages[excess_id] = replace(message, folder=live_message.folder)

    def find_excess_id(self, live: Family, limits: Counter[tuple[str, int]]) -> MessageId | None:
        for message_id in sorted(self.messages, key=lambda key: (key not in live.messages and self.is_enabled(Rule.EXCESS_PREFERS_UNMATCHED), key), reverse=True):
            message, live_message = self.messages[message_id], live.messages.get(message_id)
            key = message.folder, message.content
            other_count = sum(other_id != message_id and (other.folder, other.content) == key and DELETED not in other.flags
                              for other_id, other in self.messages.items())
            if other_count >= max(1, limits[key]) and (live_message is None or live_message.folder != message.folder):
                return message_id
        return None


class Mailbox:
    """A history, whose last record is the live state. A record's index is its position."""

    def __init__(self, disabled_rules: Iterable[Rule] = ()) -> None:
        self.disabled_rules = frozenset(disabled_rules)
        self.history = [Record(Verb(Kind.FETCH), PlanStep(Context()), {})]

    def create_copy(self) -> Mailbox:
        mailbox = Mailbox(self.disabled_rules)
        mailbox.history = list(self.history)
        return mailbox

    def execute_verb(self, verb: Verb) -> None:
        live = self.history[-1]
        step = self.plan_verb(live.step.context, verb)
        families = dict(live.families)
        family_ids = {item.family_id for item in verb.named} | {family_id for family_id, _ in verb.created}
        if verb.kind is Kind.DELIVER:
            family_ids.add(verb.email_id)
        elif verb.kind in (Kind.RENAME_FOLDER, Kind.DELETE_FOLDER):
            family_ids.update(families)
        for family_id in family_ids:
            timeline = FamilyTimeline(family_id, live.get_family(family_id), self.disabled_rules)
            timeline.apply_live_verb(len(self.history), verb, step, live.get_family(family_id))
            families[family_id] = timeline.state
        self.history.append(Record(verb, step, families))

    def plan_verb(self, context: Context, verb: Verb, recorded: PlanStep | None = None, repair_filter: Script | None = None) -> PlanStep:
        """Rule 1. `recorded` is None for a live verb."""
        if verb.kind is Kind.DELIVER:
            return self.plan_delivery(context, verb, recorded, repair_filter)
        if verb.kind is Kind.SET_SCRIPT:
            return PlanStep(replace(context, user_script=verb.script))
        if verb.kind is Kind.DELETE_FOLDER:
            return PlanStep(replace(context, folders=context.folders - {verb.folder}))
        return PlanStep(replace(context, folders=context.folders - {verb.source_folder} | {verb.folder}) if verb.folder else context)

    def plan_delivery(self, context: Context, verb: Verb, recorded: PlanStep | None, repair_filter: Script | None) -> PlanStep:
        verdict = (repair_filter or verb.script or Script()).compute_verdict(context, verb.duplicate_id)
        inbox_target = next((target for target in verdict if target.folder == INBOX), None)
        is_redirected = False
        if context.user_script and inbox_target:
            is_redirected = context.user_script.redirects
            user_verdict = context.user_script.compute_verdict(context, verb.duplicate_id)
            if is_redirected and recorded and not recorded.is_redirected and Rule.UNSENT_REDIRECT_KEEPS not in self.disabled_rules:
                user_verdict = KEEP
            verdict = (*(target for target in verdict if target.folder != INBOX),
                       *(replace(target, flags=target.flags | inbox_target.flags) for target in user_verdict))
        if recorded and not verdict and not repair_filter and Rule.NO_DISCARD_OUTSIDE_RANGE not in self.disabled_rules:
            verdict = recorded.verdict
        if not verdict or verb.email_id in context.filed_email_ids:
            return PlanStep(context, verdict=verdict, is_redirected=is_redirected)
        folders = context.folders | {target.folder for target in verdict if target.creates_folder}
        flags_by_folder = {target.folder if target.folder in folders else INBOX: target.flags for target in verdict}
        placements = tuple(Target(folder, flags) for folder, flags in flags_by_folder.items())
        duplicate_ids = context.duplicate_ids if verb.duplicate_id is None else context.duplicate_ids | {verb.duplicate_id}
        context = Context(folders, context.user_script, duplicate_ids, context.filed_email_ids | {verb.email_id})
        return PlanStep(context, False, placements, verdict, is_redirected)

    def list_repairs_in_force(self, new_repair: Repair | None) -> list[tuple[Repair, int]]:
        """Returns each repair with the position of its cutover, by descending undo number."""
        committed = [(record.verb.repair, position) for position, record in enumerate(self.history) if record.verb.repair]
        if new_repair:
            committed.append((new_repair, len(self.history)))
        in_force: list[tuple[Repair, int]] = []
        for repair, cutover_position in sorted(committed, key=lambda item: -item[0].undo_number):
            if all(later.reverted_undo != repair.undo_number for later, _ in in_force):
                in_force.append((repair, cutover_position))
        return in_force

    def compute_plan(self, start: int, new_repair: Repair | None = None) -> dict[int, PlanStep]:
        """Returns the steps from position `start` under the repairs in force, with `new_repair` if it is given."""
        in_force = self.list_repairs_in_force(new_repair)
        context, plan = self.history[start - 1].step.context, {}
        for position, record in enumerate(self.history[start:], start):
            repairs = [repair for repair, cutover_position in in_force if position < cutover_position and position in repair.positions]
            is_cancellable = record.verb.kind not in (Kind.FETCH, Kind.DELIVER, Kind.CUTOVER)
            if is_cancellable and any(repair.cancelled_actor == record.verb.actor for repair in repairs):
                plan[position] = PlanStep(context, is_cancelled=True)
            else:
                repair_filter = next((repair.site_filter for repair in repairs if repair.site_filter), None)
                plan[position] = self.plan_verb(context, record.verb, record.step, repair_filter)
            context = plan[position].context
        return plan

    def find_revoked_ids(self, new_repair: Repair | None = None) -> frozenset[MessageId]:
        """Returns the id of each message of a revoked email. The server tests the message's email id instead."""
        in_force = [] if Rule.REVOCATION in self.disabled_rules else self.list_repairs_in_force(new_repair)
        revoked_ids: set[MessageId] = set()
        for position, record in enumerate(self.history):
            verb = record.verb
            if verb.is_import and any(position in repair.positions and repair.cancelled_actor == verb.actor for repair, _ in in_force):
                family_id, imported = verb.created[0]
                if all(message.content != imported.content or key in revoked_ids
                       for key, message in self.history[position - 1].get_family(family_id).messages.items()):
                    revoked_ids.add((position, 0))
            source_ids = tuple(item.message_id for item in verb.named) if verb.kind is Kind.COPY else verb.restored_ids
            revoked_ids.update((position, ordinal) for ordinal, source_id in enumerate(source_ids) if source_id in revoked_ids)
        return frozenset(revoked_ids)

    def list_redirected_email_ids(self) -> list[int]:
        """Returns one entry for each `redirect` that a delivery or a cutover has added to the outbox."""
        return [email_id for record in self.history
                for email_id in ([record.verb.email_id] if record.step.is_redirected else record.verb.redirected_email_ids)]

    def find_edition_ids(self, family_id: int) -> set[int]:
        """Returns the other families with the Message-ID of `family_id`."""
        first_ids: dict[int, int] = {}
        for record in self.history:
            if record.verb.edition_of:
                first_ids[record.verb.created[0][0]] = first_ids.setdefault(record.verb.edition_of, record.verb.edition_of)
        return {other_id for other_id, first_id in first_ids.items() if first_id == first_ids.get(family_id)} - {family_id}

    def find_start(self, position: int) -> int:
        """Rule 3: moves `position` back until it is inside no earlier undo's span."""
        if Rule.START_BEFORE_SPANS not in self.disabled_rules:
            for cutover_position in range(len(self.history) - 1, 0, -1):
                verb = self.history[cutover_position].verb
                if verb.kind is Kind.CUTOVER and verb.span_start < position <= cutover_position:
                    position = verb.span_start
        return position

    def find_affected_families(self, repair: Repair, old_plan: dict[int, PlanStep], new_plan: dict[int, PlanStep]) -> dict[int, int]:
        """Rule 2: returns the start position of each affected family."""
        starts: dict[int, int] = {}
        folder_starts: dict[str, int] = {}
        for position, new in new_plan.items():
            old, verb = old_plan[position], self.history[position].verb
            family_ids = [verb.email_id] if old.placements != new.placements else []
            folders = set(old.context.folders ^ new.context.folders)
            if old.is_cancelled != new.is_cancelled:
                family_ids += [item.family_id for item in verb.named] + [family_id for family_id, _ in verb.created]
                if verb.is_deletion():
                    family_ids += [edition_id for item in verb.named for edition_id in self.find_edition_ids(item.family_id)]
                if verb.kind in (Kind.RENAME_FOLDER, Kind.DELETE_FOLDER):
                    folders.add(verb.source_folder or verb.folder)
            for family_id in family_ids:
                starts.setdefault(family_id, self.find_start(position))
            for folder in folders - folder_starts.keys():
                folder_starts[folder] = self.find_start(position)
        if Rule.FOLDER_DEPENDENCY not in self.disabled_rules:
            for folder, start in folder_starts.items():
                for family_id in self.find_folder_users(folder, start, new_plan):
                    starts[family_id] = min(start, starts.get(family_id, start))
        for _, position in set(self.list_repairs_in_force(None)) ^ set(self.list_repairs_in_force(repair)):
            if position < len(self.history) and Rule.REVERTED_CHANGES_ARE_AFFECTED not in self.disabled_rules:
                for family_id, family in self.history[position].families.items():
                    if family != self.history[position - 1].get_family(family_id):
                        starts[family_id] = min(self.find_start(position), starts.get(family_id, position))
        return starts

    def find_folder_users(self, folder: str, start: int, plan: dict[int, PlanStep]) -> set[int]:
        renames = [{record.verb.source_folder, record.verb.folder} for record in self.history[start:] if record.verb.source_folder]
        names = {folder}
        for _ in renames:
            names.update(*(pair for pair in renames if pair & names))
        family_ids: set[int] = set()
        for position, record in enumerate(self.history[start - 1:], start - 1):
            family_ids.update(item.family_id for item in record.verb.named if position >= start and item.observed_folder in names)
            family_ids.update(family_id for family_id, family in record.families.items()
                              if (family.guard and family.guard.folder in names) or any(message.folder in names for message in family.messages.values()))
            if position >= start and any(target.folder in names for target in plan[position].placements):
                family_ids.add(record.verb.email_id)
            if position >= start and record.verb.folder in names:
                family_ids.update(item.family_id for item in record.verb.named)
        return family_ids

    def run_undo(self, repair: Repair, full_replay_start: int | None = None) -> set[int]:
        """Cuts over and returns the ids of the replayed families. `full_replay_start` replays every family from that position."""
        live, span_start = self.history[-1], repair.positions.start if repair.positions else len(self.history)
        for record in self.history:
            if record.verb.repair and record.verb.repair.undo_number == repair.reverted_undo:
                span_start = min(span_start, record.verb.span_start)
        start = self.find_start(min(span_start, full_replay_start or span_start))
        plan = self.compute_plan(start, repair)
        context = plan[len(self.history) - 1].context if plan else live.step.context
        old_plan = self.compute_plan(start)
        starts = dict.fromkeys(live.families, start) if full_replay_start else self.find_affected_families(repair, old_plan, plan)
        families, revoked_ids = dict(live.families), self.find_revoked_ids(repair)
        for family_id, family_start in starts.items():
            timeline = FamilyTimeline(family_id, self.history[family_start - 1].get_family(family_id), self.disabled_rules, revoked_ids)
            edition_ids = self.find_edition_ids(family_id)
            for position in range(max(family_start, family_id), len(self.history)):
                timeline.replay_record(position, self.history[position - 1], self.history[position], plan[position], edition_ids)
            timeline.finish_replay(live.get_family(family_id), context.folders)
            families[family_id] = timeline.state
        if plan and not full_replay_start:
            changed_folders = old_plan[len(self.history) - 1].context.folders ^ context.folders
            used_folders = {message.folder for family in families.values() for message in family.messages.values()}
            context = replace(context, folders=live.step.context.folders - changed_folders | context.folders & changed_folders | used_folders)
        redirected_ids = frozenset(self.history[position].verb.email_id for position, step in plan.items() if step.is_redirected)
        if Rule.REDIRECT_ONCE not in self.disabled_rules:
            redirected_ids -= set(self.list_redirected_email_ids())
        cutover = Verb(Kind.CUTOVER, repair=repair, span_start=span_start, redirected_email_ids=redirected_ids)
        self.history.append(Record(cutover, PlanStep(context), families))
        return set(starts)
