"""The basic values: the sky, chunks of visibilities, selections, and quantities with units."""
