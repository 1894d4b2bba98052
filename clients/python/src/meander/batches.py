"""Many writes, in requests of a size that gateways take."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from .errors import MeanderError, OutcomeUnknown, error_of
from .gateways import Attempts, Gateways, Request
from .results import Saved
from .writes import Doubt, Write

MOST_WRITES = 1000
MOST_BYTES = 1_000_000
"""With its commas, a request stays within the 1 MiB that nginx takes by default."""


@dataclass(slots=True)
class Slot:
    item: tuple[str, str]
    body: bytes
    doubt: Doubt
    result: Saved | MeanderError
    is_final: bool = False

    def fail(self, error: MeanderError) -> None:
        self.result = self.doubt.note(error)
        self.is_final = not error.is_transient or (isinstance(error, OutcomeUnknown) and not self.doubt.key)


def write_all(gateways: Gateways, writes: Iterable[Write], *, once: bool) -> list[Saved | MeanderError]:
    unsent = MeanderError("unavailable", "not sent, since an earlier write of the batch did not get through")
    slots = [Slot((write.layer, write.id), write.in_batch(), Doubt(write.key), unsent) for write in writes]
    attempts = Attempts(gateways, once=once)
    for chunk in _chunks(slots):
        if not _write_chunk(attempts, chunk):
            break
    return [slot.result for slot in slots]


def _chunks(slots: Sequence[Slot]) -> Iterator[list[Slot]]:
    chunk: list[Slot] = []
    size = 0
    for slot in slots:
        if chunk and (len(chunk) == MOST_WRITES or size + len(slot.body) > MOST_BYTES):
            yield chunk
            chunk, size = [], 0
        chunk.append(slot)
        size += len(slot.body)
    yield chunk


def _write_chunk(attempts: Attempts, pending: list[Slot]) -> bool:
    """False if some write is left without an outcome."""
    while pending:
        # Only one write of an item is under way, or its repeat could undo the next.
        firsts: dict[tuple[str, str], Slot] = {}
        for slot in pending:
            firsts.setdefault(slot.item, slot)
        sent = list(firsts.values())
        failure = _send(attempts, sent)
        in_doubt = [slot for slot in sent if isinstance(slot.result, OutcomeUnknown)]
        if any(slot.is_final for slot in in_doubt):
            return False
        # The progress of others must not keep a write in doubt going until its key is forgotten.
        if not in_doubt and any(slot.is_final for slot in sent):
            attempts.progressed()
        # Only a write that is alone in its request can make that too large.
        if failure and failure.code != "too_large" and not attempts.retry(failure):
            return False
        pending = [slot for slot in pending if not slot.is_final]
    return True


def _send(attempts: Attempts, slots: list[Slot]) -> MeanderError | None:
    """Returns the failure of the whole request, or else one that may pass."""
    body = b'{"writes":[%s]}' % b",".join(slot.body for slot in slots)
    try:
        reply = attempts.send(Request("POST", "batch", "results", body=body), changes=True)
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
