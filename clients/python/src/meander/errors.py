"""Why a call has failed."""

from collections.abc import Mapping, Sequence
from typing import Any

from .results import Item, Saved


class MeanderError(Exception):
    """A call has failed. Unless this is an OutcomeUnknown, it has changed nothing."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        """The HTTP API's code, such as `invalid`, `overloaded` or `unavailable`."""
        self.message = message
        self.retry_after_s = 0.0
        self.replayed = False
        """Whether it is the outcome of an earlier request with the same key."""

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @property
    def is_transient(self) -> bool:
        """Whether the same call may succeed later."""
        return self.code in ("overloaded", "unavailable", "outcome_unknown")


class Conflict(MeanderError):
    """A write's condition did not hold."""

    item: Item | None = None
    """As it was just afterwards. The results of a batch have none."""
    zones: Sequence[str] = ()
    """The ids of the shapes that an `outside` met. A replay has none."""


class NotFound(MeanderError):
    """There is no item to patch."""


class CursorExpired(MeanderError):
    """A feed or watch cannot go on without a gap. Start again into an empty copy."""


class OutcomeUnknown(MeanderError):
    """The write happens wholly or not at all."""

    key: str | None = None
    """Repeat the write with this key to learn its outcome, and to have it applied once."""


class BatchError(Exception):
    """Some writes of a batch have failed. The others are saved."""

    def __init__(self, results: list[Saved | MeanderError]) -> None:
        super().__init__(results)
        self.results = results
        """One for each write, in order."""

    def __str__(self) -> str:
        failures = [result for result in self.results if isinstance(result, MeanderError)]
        return f"{len(failures)} of {len(self.results)} writes failed, the first with {failures[0]}"


STATUSES = {
    "invalid": (400, 405, 415),
    "unauthorized": (401, 403),
    "not_found": (404,),
    "conflict": (409,),
    "cursor_expired": (410,),
    "too_large": (413,),
    "overloaded": (429,),
    "unavailable": (503,),
    "outcome_unknown": (504,),
}
"""Those with which a gateway gives each code."""

_BY_CODE = {
    "conflict": Conflict,
    "not_found": NotFound,
    "cursor_expired": CursorExpired,
    "outcome_unknown": OutcomeUnknown,
}


def error_of(reply: Mapping[str, Any]) -> MeanderError:
    code = reply["error"]["code"]
    error = _BY_CODE.get(code, MeanderError)(code, reply["error"]["message"])
    error.replayed = reply.get("replayed", False)
    if isinstance(error, Conflict):
        error.item = Item.of(reply["item"]) if "item" in reply else None
        error.zones = reply.get("zones", ())
    return error
