# What clients/test needs for Python.
channels: [conda-forge]
dependencies:
  - python=3.11
  - httpx=0.28
  - httpx-sse=0.4
  - geopandas-base=1
  - pyproj
  - pyarrow-core
  - libparquet
  - python-duckdb=1
  # The solver may otherwise pair the newest libsqlite with an ancient sqlite, which overwrites it.
  - sqlite>=3.50
  - nginx
  - pytest=9
  - mypy=2.3
  - ruff=0.16
  - hatchling
  - pip
