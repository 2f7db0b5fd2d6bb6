"""The coordinator's side of a pass: thin shells that carry out what a schedule decides."""
