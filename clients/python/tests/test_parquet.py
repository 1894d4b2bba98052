"""The command line's Parquet, against what analysts write and read it with."""

import json
import os
import subprocess
from datetime import timedelta
from pathlib import Path

import duckdb
import geopandas
import pytest
from shapely.geometry import Point, Polygon

PLACES = geopandas.GeoDataFrame(
    {"id": ["a", "b"], "rating": [4.5, None], "n": [2**62 + 1, 2]},
    geometry=[Point(13.4, 52.5), Polygon([(0, 0), (1, 0), (1, 1)])],
    crs=4326,
)


def meander(*words: str | Path) -> subprocess.CompletedProcess[str]:
    join = ["--join", os.environ["OPEN_SERVERS"]]
    return subprocess.run([os.environ["MEANDER"], *words, *join], capture_output=True, text=True, check=False)


@pytest.mark.parametrize("compression", ["snappy", "gzip"])
def test_a_frame_comes_back_from_the_cluster(compression: str, layer: str, tmp_path: Path) -> None:
    given, taken = tmp_path / "in.parquet", tmp_path / "out.parquet"
    PLACES.rename_geometry("shape").to_parquet(given, compression=compression)
    meander("import", given, "-l", layer, "--field-column", "rating", "--field-column", "n").check_returncode()
    meander("export", taken, "-l", layer).check_returncode()

    back = geopandas.read_parquet(taken).sort_values("id", ignore_index=True)
    assert back.crs == "OGC:CRS84"
    assert back[PLACES.columns].to_geo_dict() == PLACES.to_geo_dict()
    rows = duckdb.execute("SELECT id, rating, n FROM read_parquet(?) ORDER BY id", [str(taken)]).fetchall()
    assert rows == [("a", 4.5, 2**62 + 1), ("b", None, 2)]


def test_the_types_of_duckdb_are_read_exactly(tmp_path: Path) -> None:
    file = tmp_path / "types.parquet"
    duckdb.sql(
        """SELECT '8e0b1335-15f0-169c-3c5d-cb5f35403af5'::UUID id, 52.123456::DECIMAL(9, 6) lat, 13.4::FLOAT lon,
        18446744073709551615::UBIGINT u, TIMESTAMP '2020-01-02 03:04:05.678' t, [1, NULL] l, {'a': MAP {'k': 1}} s"""
    ).write_parquet(str(file))
    item = json.loads(meander("import", "--print", "--rest-as-value", file).stdout)
    assert (item["id"], item["lat"], item["lon"]) == ("8e0b1335-15f0-169c-3c5d-cb5f35403af5", 52.123456, 13.4)
    rest = {"u": 2**64 - 1, "t": "2020-01-02T03:04:05.678", "l": [1, None], "s": {"a": {"k": 1}}}
    assert json.loads(item["value"]) == rest


def test_the_primary_geometry_is_the_position_whatever_the_others_are_named(tmp_path: Path) -> None:
    file = tmp_path / "two.parquet"
    doors = geopandas.GeoSeries([Point(1, 2), Point(3, 4)], crs=4326)
    PLACES.assign(door=doors).set_geometry("door").to_parquet(file)
    read = meander("import", "--print", file)
    assert [(item["lon"], item["lat"]) for item in map(json.loads, read.stdout.splitlines())] == [(1, 2), (3, 4)]
    assert (read.returncode, "secondary geometry" in read.stderr) == (0, True)


def test_a_duration_does_not_pass_for_seconds(tmp_path: Path) -> None:
    PLACES.assign(ttl_s=timedelta(seconds=1)).to_parquet(tmp_path / "brief.parquet")
    read = meander("import", "--print", tmp_path / "brief.parquet")
    assert (read.returncode, read.stdout) == (8, "")


def test_another_system_of_coordinates_is_refused(tmp_path: Path) -> None:
    PLACES.to_crs(4269).to_parquet(tmp_path / "nad83.parquet")
    refused = meander("import", "--dry-run", tmp_path / "nad83.parquet")
    assert (refused.returncode, "other than WGS 84" in refused.stderr) == (2, True)
