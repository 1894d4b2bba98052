"""A client of Meander, over its HTTP gateways."""

from .areas import Area, Box, Circle, GeoJson
from .client import Client
from .errors import BatchError, Conflict, CursorExpired, MeanderError, NotFound, OutcomeUnknown
from .results import Change, ChangePage, Event, Field, Item, Items, Saved
from .writes import Write

__all__ = [
    "Area",
    "BatchError",
    "Box",
    "Change",
    "ChangePage",
    "Circle",
    "Client",
    "Conflict",
    "CursorExpired",
    "Event",
    "Field",
    "GeoJson",
    "Item",
    "Items",
    "MeanderError",
    "NotFound",
    "OutcomeUnknown",
    "Saved",
    "Write",
]
