"""Where a search looks, and for what."""

from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass
from typing import Any, Protocol, TypedDict

from .gateways import Request


@dataclass(frozen=True, slots=True)
class Circle:
    lat: float
    lon: float
    radius_m: float


@dataclass(frozen=True, slots=True)
class Box:
    south: float
    west: float
    north: float
    east: float


class HasGeoInterface(Protocol):
    @property
    def __geo_interface__(self) -> Mapping[str, Any]: ...


GeoJson = Mapping[str, Any] | HasGeoInterface
"""Parsed GeoJSON, a Shapely geometry or a GeoDataFrame."""

Area = Circle | Box | GeoJson


class Match(TypedDict, total=False):
    layer: str | Sequence[str]
    """By default all layers."""
    where: str | Sequence[str]
    filter: str


def geojson(shape: GeoJson) -> Mapping[str, Any]:
    """A gateway judges the `crs` that GeoJSON names, but a GeoDataFrame's GeoJSON leaves its own out."""
    if isinstance(shape, Mapping):
        return shape
    crs = getattr(shape, "crs", None)
    if crs is not None and not crs.to_2d().equals("EPSG:4326", ignore_axis_order=True):
        raise ValueError(f"the coordinates are in {crs}, and not WGS 84 degrees; convert them with to_crs(4326)")
    return shape.__geo_interface__


def request_in(area: Area, path: str | None, params: Mapping[str, Any]) -> Request:
    """Without a path it is the area's own kind of search."""
    if isinstance(area, Circle | Box):
        own = "near" if isinstance(area, Circle) else "box"
        return Request.of("GET", path or own, "count", {**asdict(area), **params})
    return Request.of("POST", path or "within", "count", params, geojson(area))
