"""How gains are described and tabulated, and how a table corrects data."""
