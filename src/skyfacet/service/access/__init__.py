"""Who may make a request, and whether it may still take effect."""
