"""One node of a cluster: its supervisor, its part in the election, and its processes."""
