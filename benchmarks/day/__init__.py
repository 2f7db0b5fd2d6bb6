"""A day in miniature: observations are ingested, imaged, exported and deleted without a pause."""
