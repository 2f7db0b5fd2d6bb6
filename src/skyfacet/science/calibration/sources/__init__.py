"""The few bright sources that calibration predicts by direct sums."""
