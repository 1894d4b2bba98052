"""Many writes, in requests of a size that gateways take."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from .errors import MeanderError, OutcomeUnknown, error_of
from .gateways import Attempts, Request, encode
from .results import Saved
from .writes import Doubt

MOST_WRITES = 1000
MOST_BYTES = 4 << 20


@dataclass(slots=True)
class Slot:
    body: dict[str, Any]
    doubt: Doubt
    size: int
    result: Saved | MeanderError
    is_final: bool = False

    def fail(self, error: MeanderError) -> None:
        self.result = self.doubt.note(error)
        self.is_final = not error.is_transient or (isinstance(error, OutcomeUnknown) and not self.doubt.key)


def write_all(attempts: Attempts, bodies: Sequence[dict[str, Any]]) -> list[Saved | MeanderError]:
    unsent = MeanderError("unavailable", "not sent, since an earlier write of the batch did not get through")
    slots = [Slot(body, Doubt(body.get("key")), len(encode(body)), unsent) for body in bodies]
    for chunk in _chunks(slots):
        if not _write_chunk(attempts, chunk):
            break
    return [slot.result for slot in slots]


def _chunks(slots: Sequence[Slot]) -> Iterator[list[Slot]]:
    chunk: list[Slot] = []
    size = 0
    for slot in slots:
        if chunk and (len(chunk) == MOST_WRITES or size + slot.size > MOST_BYTES):
            yield chunk
            chunk, size = [], 0
        chunk.append(slot)
        size += slot.size
    yield chunk


def _write_chunk(attempts: Attempts, pending: list[Slot]) -> bool:
    """False if some write is left without an outcome."""
    while pending:
        # Only one write of an item is under way, or its repeat could undo the next.
        firsts: dict[tuple[str, str], Slot] = {}
        for slot in pending:
            firsts.setdefault((slot.body["layer"], slot.body["id"]), slot)
        sent = list(firsts.values())
        failure = _send(attempts, sent)
        if any(slot.is_final and isinstance(slot.result, OutcomeUnknown) for slot in sent):
            return False
        if any(slot.is_final for slot in sent):
            attempts.progressed()
        if failure and not attempts.retry(failure):
            return False
        pending = [slot for slot in pending if not slot.is_final]
    return True


def _send(attempts: Attempts, slots: list[Slot]) -> MeanderError | None:
    """Returns the failure of the whole request, or else one that may pass."""
    try:
        reply = attempts.send(Request("POST", "batch", body={"writes": [slot.body for slot in slots]}), changes=True)
    except MeanderError as error:
        for slot in slots:
            slot.fail(error)
        return error
    transient = None
    for slot, result in zip(slots, reply["results"], strict=True):
        if "error" in result:
            failure = error_of(result)
            slot.fail(failure)
            transient = transient if slot.is_final else failure
        else:
            slot.result, slot.is_final = Saved.of(result), True
    return transient
