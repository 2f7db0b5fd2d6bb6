"""The two kinds of worker process, gridders and facet workers, and their caches."""
