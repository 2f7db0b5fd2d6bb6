"""Stored visibilities: their bytes, their table, and the views through which runs read them."""
