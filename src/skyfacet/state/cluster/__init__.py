"""What the catalog says of the cluster itself: its nodes, builds, format and users."""
