"""Whole commands beside WSClean's and DP3's, on the same data and cores."""
