"""The files that astronomers exchange: Measurement Sets, FITS images and Zarr groups."""
