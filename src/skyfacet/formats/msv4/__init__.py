"""Version 4 of the Measurement Set, as xradio writes it in Zarr."""

from skyfacet.formats.msv4.reading import ProcessingSet

__all__ = ["ProcessingSet"]
