"""The main job as users queue it. `__main__` times it, and `expected` says what it should give."""
