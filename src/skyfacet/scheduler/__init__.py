"""What the coordinator decides, as state machines with no Ray, no I/O and no clock of their own."""
