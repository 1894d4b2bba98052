"""What calls return."""

import base64
from collections.abc import Mapping
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Literal, Self

if TYPE_CHECKING:
    import geopandas

Field = str | int | float | bool


@dataclass(slots=True)
class Item:
    layer: str
    id: str
    lat: float
    lon: float
    value: str | bytes | None
    """Bytes only if it is not UTF-8, and None if values were left out."""
    fields: dict[str, Field]
    version: int
    ttl_s: float | None
    """The seconds that it has left."""
    distance_m: float | None
    """In the answer to a search."""
    geometry: dict[str, Any] | None = None
    """A shape's GeoJSON. Searches and watches leave it out."""
    along_m: float | None = None
    """In the answer to a search along a route: how far along it is."""

    @classmethod
    def of(cls, row: Mapping[str, Any]) -> Self:
        value = base64.b64decode(row["value_base64"]) if "value_base64" in row else row.get("value")
        return cls(
            row["layer"],
            row["id"],
            row["lat"],
            row["lon"],
            value,
            row.get("fields", {}),
            int(row["version"]),
            row.get("ttl_s"),
            row.get("distance_m"),
            row.get("geometry"),
            row.get("along_m"),
        )


class Items(list[Item]):
    """The answer to a search. `Items(client.items(layer))` makes one of any iterator."""

    def to_geopandas(self) -> "geopandas.GeoDataFrame":
        """A row for each item, and a column for each field. A field with the name of another column gets `fields.`."""
        import geopandas
        from shapely.geometry import Point, shape

        along = ["along_m"] if any(item.along_m is not None for item in self) else []
        own = ["layer", "id", "version", "value", "ttl_s", "distance_m", *along]
        columns = {name: _column([getattr(item, name) for item in self]) for name in own}
        for name in dict.fromkeys(name for item in self for name in item.fields):
            heading = f"fields.{name}" if name in (*own, "geometry") else name
            columns[heading] = _column([item.fields.get(name) for item in self])
        places = [shape(item.geometry) if item.geometry else Point(item.lon, item.lat) for item in self]
        return geopandas.GeoDataFrame(columns, geometry=places, crs="EPSG:4326")


def _column(values: list[Any]) -> object:
    """Left to itself, pandas would round whole numbers to doubles beside a gap or a fraction."""
    import pandas

    kinds = {type(value) for value in values if value is not None}
    if kinds == {int, float} and all(value is None or float(value) == value for value in values):
        kinds = {float}
    dtypes = {int: "Int64", float: "float64", bool: "boolean", str: "string"}
    return pandas.Series(values, dtype=dtypes.get(kinds.pop(), object) if len(kinds) == 1 else object)


@dataclass(frozen=True, slots=True)
class Saved:
    """The outcome of a write."""

    version: int | None
    """None for a delete."""
    deleted: bool
    """Whether a delete found an item."""
    fields: dict[str, Field] | None
    """As an `add` left them."""
    replayed: bool
    """Whether an earlier request with the same key had saved it."""

    @classmethod
    def of(cls, reply: Mapping[str, Any]) -> Self:
        return cls(_version(reply), reply.get("deleted", False), reply.get("fields"), reply.get("replayed", False))


@dataclass(frozen=True, slots=True)
class Change:
    op: Literal["put", "delete", "expire", "drop"]
    layer: str
    id: str | None
    """None for a drop."""
    version: int | None
    item: Item | None
    """For a put."""

    @classmethod
    def of(cls, row: Mapping[str, Any]) -> Self:
        return cls(row["op"], row["layer"], row.get("id"), _version(row), Item.of(row) if row["op"] == "put" else None)


@dataclass(frozen=True, slots=True)
class ChangePage:
    changes: list[Change]
    cursor: str
    """Save it together with the effects of the changes."""
    more: bool
    """False once the feed has caught up."""


@dataclass(frozen=True, slots=True)
class Event:
    """Of a watch or of fences."""

    type: Literal["enter", "update", "leave", "ready", "idle"]
    """`idle` only brings a newer cursor."""
    cursor: str
    change: Change | None
    """What has made the item enter, change or leave. A `leave` has no item."""
    fence: str | int | None

    @classmethod
    def of(cls, name: Any, cursor: str, data: Mapping[str, Any]) -> Self:  # noqa: ANN401
        change = None
        if "id" in data:
            item = Item.of(data) if "lat" in data else None
            change = Change(data.get("op", "put"), data["layer"], data["id"], _version(data), item)
        return cls("idle" if name == "message" else name, cursor, change, data.get("fence"))


def _version(row: Mapping[str, Any]) -> int | None:
    return int(row["version"]) if "version" in row else None
