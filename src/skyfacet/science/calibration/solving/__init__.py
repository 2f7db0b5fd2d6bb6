"""The sums over the data from which gains are solved, and the plain solver."""
