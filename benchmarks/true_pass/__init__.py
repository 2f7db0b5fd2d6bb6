"""The arithmetic of the true self-calibration: `steps` lists its passes, and `units` times them."""
