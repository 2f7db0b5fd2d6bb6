"""From a user's request to a planned run: checking it, building its workflow and queueing it."""
