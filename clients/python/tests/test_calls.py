import os
from pathlib import Path

import pytest
import shapely
from conftest import Gateway

from meander import BatchError, Box, Circle, Client, Conflict, Items, MeanderError, NotFound, Saved, Write

NEAR = Circle(10, 20, 5000)


@pytest.mark.parametrize("name", [".", "..", "a/b?c=d&e#f +%2F", "東京😀\u2028"])
def test_any_name_is_put_got_and_deleted(client: Client, layer: str, name: str) -> None:
    saved = client.put(layer, name, lat=10, lon=20, value=name)
    item = client.get(layer, name)
    assert item is not None
    assert (item.id, item.value, item.version) == (name, name, saved.version)
    assert client.delete(layer, name, key=name).deleted
    assert client.get(layer, name) is None


def test_bytes_and_64_bit_numbers_stay_exact(client: Client, layer: str) -> None:
    client.put(layer, "a", lat=10, lon=20, value=b"\xff\x00", fields={"sim": 2**63 - 2}, ttl_s=3600)
    assert client.patch(layer, "a", add={"sim": 1}).fields == {"sim": 2**63 - 1}
    [item] = client.search(NEAR, layer=layer)
    assert (item.value, item.fields, item.distance_m) == (b"\xff\x00", {"sim": 2**63 - 1}, 0)
    assert item.ttl_s is not None


def test_a_failed_condition_brings_the_item(client: Client, layer: str) -> None:
    first = client.put(layer, "a", lat=10, lon=20, fields={"state": "free"}, if_absent=True)
    assert first.version is not None
    client.patch(layer, "a", fields={"state": "taken"}, where="state=free", if_version=first.version)
    with pytest.raises(Conflict) as conflict:
        client.delete(layer, "a", where="state=free")
    assert conflict.value.item is not None
    assert conflict.value.item.fields == {"state": "taken"}
    with pytest.raises(Conflict):
        client.delete(layer, "a", if_version=first.version)
    with pytest.raises(NotFound):
        client.patch(layer, "b", value="x")


def test_a_shape_is_stored_looked_up_and_required(client: Client, layer: str) -> None:
    square = shapely.box(20, 10, 21, 11)
    client.put(layer, "z", geometry=square)
    assert [(item.id, item.geometry) for item in client.containing(10.1, 20.1, layer=layer)] == [("z", None)]
    assert client.containing(10.1, 20.1, layer=layer, geometry=True).to_geopandas().geometry[0] == square
    client.batch([Write.put(layer, "a", lat=10.1, lon=20.1, inside=layer)])
    with pytest.raises(Conflict) as conflict:
        client.patch(layer, "a", lat=10.2, lon=20.2, outside=layer)
    assert conflict.value.zones == ["z"]
    client.patch(layer, "z", geometry=None)
    assert client.containing(10.1, 20.1, layer=layer) == []


def test_items_are_looked_up_once_their_field_has_an_index(client: Client, layer: str) -> None:
    client.batch(Write.put(layer, str(i), lat=i, lon=i, fields={"user": f"u{i % 2}", "n": i}) for i in range(9))
    with pytest.raises(MeanderError, match="needs an index"):
        list(client.lookup(layer, "user=u1"))
    client.create_index(layer, "user")
    assert client.indexes(layer) == {"user": True}
    assert sorted(item.id for item in client.lookup(layer, ["user=u1", "n>1"], page_size=2)) == ["3", "5", "7"]
    client.drop_index(layer, "user")
    assert client.indexes(layer) == {}


def test_mistakes_are_errors_and_change_nothing(client: Client, gateway: Gateway, layer: str) -> None:
    client.put(layer, "a", lat=10, lon=20, fields={"battery": 5})
    with pytest.raises(ValueError, match="JSON"):
        client.patch(layer, "a", fields={"battery": float("nan")})
    with pytest.raises(MeanderError, match="if_verison"):
        client.delete(layer, "a", if_verison=1)  # type: ignore[call-arg]
    with pytest.raises(TypeError):
        client.delete(layer, "a", if_version=None)  # type: ignore[arg-type]
    with pytest.raises(NotFound):
        Client(gateway.url + "/v1").get(layer, "a")
    assert client.count(NEAR, layer=layer, where="battery=5") == 1


def test_searches_and_pages_find_what_a_large_batch_wrote(client: Client, layer: str) -> None:
    names = [str(i) for i in range(2500)]
    client.batch(Write.put(layer, name, lat=10 + int(name) / 1e5, lon=20, fields={"n": int(name)}) for name in names)
    assert [item.id for item in client.search(NEAR, layer=layer, limit=3, filter="n > 4")] == ["5", "6", "7"]
    assert [item.id for item in client.nearest(NEAR, layer=[layer], page_size=500)] == names
    assert sorted(item.id for item in client.items(layer)) == sorted(names)
    assert len(client.search(Box(9, 19, 10.000995, 21), layer=layer)) == 100
    assert client.count(shapely.box(19.999, 9, 20.001, 10.000995), layer=layer) == 100
    assert client.layers()[layer] == 2500
    client.drop(layer)
    assert layer not in client.layers()


def test_items_come_by_a_field_or_along_a_route(client: Client, layer: str) -> None:
    client.batch(Write.put(layer, str(n), lat=10 + n / 1000, lon=20, fields={"stars": n % 3}) for n in range(6))
    assert [item.id for item in client.search(NEAR, layer=layer, order="-stars", limit=3)] == ["2", "5", "1"]
    found = client.along(shapely.LineString([(20, 10.004), (20, 10.002)]), 5, layer=layer)
    assert [(item.id, round(item.along_m or 0)) for item in found] == [("4", 0), ("3", 111), ("2", 222)]
    assert "along_m" in found.to_geopandas()


def test_a_batch_may_be_larger_than_a_request(client: Client, layer: str) -> None:
    assert len(client.batch(Write.put(layer, str(i), lat=-30, lon=i, value="x" * 1_000_000) for i in range(18))) == 18


def test_a_batch_goes_on_past_a_write_that_fits_in_no_request(client: Client, layer: str) -> None:
    with pytest.raises(BatchError, match="1 of 2"):
        client.batch(Write.put(layer, str(size), lat=10, lon=20, value="x" * size) for size in (17 << 20, 1))


def test_a_batch_goes_on_past_a_conflict(client: Client, layer: str) -> None:
    put = Write.put(layer, "a", lat=10, lon=20, if_absent=True)
    with pytest.raises(BatchError, match="1 of 3") as failed:
        client.batch([put, put, Write.delete(layer, "a")])
    assert [type(result) for result in failed.value.results] == [Saved, Conflict, Saved]


def test_geopandas_keeps_whole_numbers_beside_gaps(client: Client, layer: str) -> None:
    client.put(layer, "a", lat=10, lon=20, fields={"sim": 2**60 + 1, "id": "own", "mixed": 2**60 + 1, "price": 2})
    client.put(layer, "b", lat=10.01, lon=20, fields={"mixed": 0.5, "price": 2.5})
    frame = client.search(NEAR, layer=layer, limit=2).to_geopandas()
    assert (frame.crs, list(frame.geometry.y), list(frame["id"])) == ("EPSG:4326", [10, 10.01], ["a", "b"])
    assert (int(frame["sim"][0]), frame["mixed"][0], frame["fields.id"][0]) == (2**60 + 1, 2**60 + 1, "own")
    assert frame["price"].dtype == "float64"
    assert Items().to_geopandas().empty


def test_cells_of_a_frame_can_be_written_back(client: Client, layer: str) -> None:
    client.put(layer, "a", lat=10, lon=20, fields={"sim": 2**60 + 1, "free": True})
    frame = client.search(NEAR, layer=layer).to_geopandas()
    client.patch(layer, "a", fields={"was": frame["sim"][0], "too": frame["free"][0]}, if_version=frame["version"][0])
    assert client.count(NEAR, layer=layer, filter=f"was = {2**60 + 1} AND too = true") == 1


def test_a_feed_gives_the_items_and_then_each_change(client: Client, layer: str) -> None:
    client.put(layer, "a", lat=10, lon=20)
    pages = list(client.changes(layer, snapshot=True, follow=False))
    assert [(change.op, change.id) for page in pages for change in page.changes] == [("put", "a")]
    client.put(layer, "b", lat=10, lon=20)
    client.drop(layer)
    pages = list(client.changes(layer, cursor=pages[-1].cursor, follow=False))
    assert [(change.op, change.id) for page in pages for change in page.changes] == [("put", "b"), ("drop", None)]


def test_fences_name_the_fence(client: Client, layer: str) -> None:
    point = {"type": "Point", "coordinates": [20, 10]}
    dock = {"type": "Feature", "id": "dock", "properties": {"radius_m": 30}, "geometry": point}
    events = (
        event
        for event in client.fences({"type": "FeatureCollection", "features": [dock]}, layer=layer)
        if event.type != "idle"
    )
    assert next(events).type == "ready"
    client.put(layer, "a", lat=10, lon=20, value="\u2028\x85")
    client.put(layer, "a", lat=11, lon=20)
    enter, leave = next(events), next(events)
    assert (enter.type, enter.fence, leave.type, leave.fence) == ("enter", "dock", "leave", "dock")
    assert enter.change is not None
    assert enter.change.item is not None
    assert enter.change.item.value == "\u2028\x85"


def test_a_token_goes_over_tls(layer: str) -> None:
    keys = Path(os.environ["KEYS"])
    with Gateway(secure=True) as gateway:
        writer, reader = (
            Client(gateway.url, token=(keys / role / "token").read_text(), ca=keys / role / "ca.pem", timeout_s=120)
            for role in ("write", "read")
        )
        writer.put(layer, "a", lat=10, lon=20)
        with pytest.raises(MeanderError, match="unauthorized"):
            reader.delete(layer, "a")
        assert reader.count(NEAR, layer=layer) == 1
        with pytest.raises(MeanderError, match="CERTIFICATE_VERIFY_FAILED"):
            Client(gateway.url, timeout_s=2).layers()
