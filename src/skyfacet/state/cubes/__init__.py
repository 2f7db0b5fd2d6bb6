"""The stored planes of a cube, and the scratch objects from which they are made."""
