# The clients that the integration tests run. `make test-environment` installs them in .tools/environment.
channels:
  - conda-forge
  - nodefaults
dependencies:
  - python=3.12
  - boto3
  - dask-core
  - fsspec
  - h5netcdf
  - h5py
  - libgdal-core
  - mypy
  - pandas
  - pip
  - pyarrow
  - python-duckdb
  - ruff
  - s3fs>=2025
  - s5cmd
  - seaweedfs
  - xarray
  - zarr
