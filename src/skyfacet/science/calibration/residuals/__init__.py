"""From stored visibilities to residuals: correcting, subtracting and rejecting outliers."""
