"""Keeping the store in order: deleting, sweeping, checking and backing up."""
