"""A call takes its arguments exactly as they are when it is made, or refuses them."""

from collections import deque
from collections.abc import Callable
from contextlib import closing
from enum import Enum
from typing import Any

import geopandas
import pytest
import shapely

from meander import Circle, Client, Conflict, Write

NEAR = Circle(10, 20, 5000)


def test_a_name_is_its_text_in_any_collection(client: Client, layer: str) -> None:
    class Layer(str, Enum):  # noqa: UP042
        BIKES = layer

    name = Layer.BIKES
    client.put(name, "a", lat=10, lon=20)
    collections: list[Any] = [layer, name, deque([layer]), {layer}, {layer: 1}.keys()]
    assert [client.count(NEAR, layer=layers) for layers in collections] == [1] * 5


@pytest.mark.parametrize("name", [None, b"x", 7, ["a", "b"]])
def test_what_is_no_text_names_nothing(client: Client, layer: str, name: Any) -> None:  # noqa: ANN401
    calls: list[Callable[[], object]] = [
        lambda: client.put(layer, name, lat=10, lon=20),
        lambda: client.get(layer, name),
        lambda: client.get(name, "a"),
        lambda: client.drop(name),
        lambda: client.count(NEAR, layer=[name]),
    ]
    for call in calls:
        with pytest.raises(TypeError):
            call()


def test_an_empty_cursor_or_list_of_layers_is_refused(client: Client, layer: str) -> None:
    calls: list[Callable[[], object]] = [
        lambda: client.changes(layer, cursor=""),
        lambda: client.changes([]),
        lambda: client.search(NEAR, layer=[]),
        lambda: client.put(layer, "a", lat=10, lon=20, inside=[]),
    ]
    for call in calls:
        with pytest.raises(ValueError, match="empty"):
            call()


def test_a_write_copies_its_fields(client: Client, layer: str) -> None:
    fields = {}
    writes = []
    for n in range(3):
        fields["n"] = n
        writes.append(Write.put(layer, str(n), lat=10, lon=20, fields=fields))
    client.batch(writes)
    assert {item.id: item.fields["n"] for item in client.items(layer)} == {"0": 0, "1": 1, "2": 2}


def test_a_large_double_keeps_its_value(client: Client, layer: str) -> None:
    fields = {"a": 2.0**60, "b": -(2.0**63), "c": 2.0**63}
    client.put(layer, "a", lat=10, lon=20, fields=fields)
    assert next(client.items(layer)).fields == fields


def test_a_feed_and_fences_begin_when_they_are_asked_for(client: Client, layer: str) -> None:
    point = {"type": "Point", "coordinates": [20, 10]}
    dock = {"type": "Feature", "id": "dock", "properties": {"radius_m": 30}, "geometry": point}
    pages = client.changes(layer)
    with closing(client.fences({"type": "FeatureCollection", "features": [dock]}, layer=layer)) as events:
        client.put(layer, "a", lat=10, lon=20)
        next(pages)
        assert next(event for event in events if event.type != "idle").type in ("ready", "enter")
        client.delete(layer, "a")
        assert next(change.op for page in pages for change in page.changes) == "put"
        assert next(event.type for event in events if event.change) == "enter"


def test_a_frame_in_another_system_is_refused(client: Client, layer: str) -> None:
    client.put(layer, "a", lat=10, lon=20)
    frame = geopandas.GeoDataFrame(geometry=[shapely.box(19, 9, 21, 11)], crs=4326)
    assert [client.count(frame.to_crs(crs), layer=layer) for crs in (4326, "OGC:CRS84", 4979)] == [1, 1, 1]
    with pytest.raises(ValueError, match="to_crs"):
        client.count(frame.to_crs(4807), layer=layer)


@pytest.mark.parametrize("key", ["k ", '"k"'])
def test_a_deletes_key_is_the_same_in_a_batch(client: Client, layer: str, key: str) -> None:
    client.delete(layer, "a", key=key)
    assert client.batch([Write.delete(layer, "a", key=key)])[0].replayed


def test_without_keys_a_conflict_still_brings_the_item(client: Client, layer: str) -> None:
    client._request_keys = False
    client.put(layer, "a", lat=10, lon=20, value="first")
    with pytest.raises(Conflict) as conflict:
        client.put(layer, "a", lat=10, lon=20, if_absent=True)
    assert conflict.value.item is not None
    assert conflict.value.item.value == "first"
