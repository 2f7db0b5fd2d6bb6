"""The coordinator, which admits runs, shares out the workers and commits their results."""
