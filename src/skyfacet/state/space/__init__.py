"""Who holds how much of the store, and how much more each may take."""
