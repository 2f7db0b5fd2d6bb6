"""Distributed wide-field radio imaging: facets stay resident, subgrids stream past."""

__version__ = "0.1.0"
