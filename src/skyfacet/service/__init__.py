"""The HTTP API. It keeps no state of its own, so any node's answer is as good as another's."""
