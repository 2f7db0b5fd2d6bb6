"""Everything durable: immutable objects in the store, and their names in the catalog."""
