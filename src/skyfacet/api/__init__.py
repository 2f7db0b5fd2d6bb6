"""The requests and answers of the HTTP API, which the service and its client share."""

CLUSTER_USER = "cluster"
"""The name of whoever holds the token that the nodes were started with."""
