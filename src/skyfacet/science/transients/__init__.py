"""Sky that no model image can hold: flares, spectral lines and variable sources."""
