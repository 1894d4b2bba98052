"""Takes a call's arguments exactly as they are when it is made, or refuses them."""

import json
from collections.abc import Iterable, Mapping
from decimal import Decimal
from typing import Any

_NAMES = ("id", "field", "cursor", "key", "filter", "order")
_LAYER_LISTS = ("layer", "inside", "outside")


def text(name: str, value: object) -> str:
    if not isinstance(value, str):
        raise TypeError(f"{name} must be a str, not {type(value).__name__}")
    # A subclass, such as an Enum, may print something other than its text.
    return str.__str__(value)


def texts(name: str, value: object) -> list[str]:
    """Of one text or any collection of them."""
    many = isinstance(value, Iterable) and not isinstance(value, str | bytes)
    taken = [text(name, each) for each in (value if many else [value])]  # type: ignore[attr-defined]
    if not taken and name in _LAYER_LISTS:
        raise ValueError(f"{name} is an empty list of layers; name one, or leave it out")
    return taken


def query(params: Mapping[str, object]) -> dict[str, list[str]]:
    """None leaves a parameter out."""
    return {name: _parameter(name, value) for name, value in params.items() if value is not None}


def _parameter(name: str, value: object) -> list[str]:
    if name == "cursor" and value == "":
        raise ValueError("the cursor is empty; to begin anew, leave it out")
    if name == "where" or name in _LAYER_LISTS:
        return texts(name, value)
    if name in _NAMES or isinstance(value, str):
        return [text(name, value)]
    return [str(value) if isinstance(value, Decimal) else json.dumps(_scalar(value))]


def fields(name: str, given: object) -> dict[str, object]:
    if not isinstance(given, Mapping):
        raise TypeError(f"{name} must be a mapping, not {type(given).__name__}")
    return {text("a field's name", field): _exact(_scalar(value)) for field, value in given.items()}


def _exact(value: object) -> object:
    """A gateway would take such a double's shortest digits for another whole number."""
    return int(value) if isinstance(value, float) and abs(value) >= 2**53 and -(2**63) <= value < 2**63 else value


def _scalar(value: Any) -> object:  # noqa: ANN401
    """The cells of a data frame are NumPy's own numbers and booleans."""
    if value is None or isinstance(value, str | int | float):
        return value
    if getattr(value, "shape", None) == () and value.dtype.kind in "biuf" and value.dtype.itemsize <= 8:
        return value.item()
    raise TypeError(f"a {type(value).__name__} cannot be sent")


def encode(body: object) -> bytes:
    return json.dumps(body, separators=(",", ":"), ensure_ascii=False, allow_nan=False, default=_scalar).encode()
