"""What a run's record means to its readers: its description, status, planes and cycles."""
