"""Talking to servers: certificates, failing over between equivalent ones, and hedging slow ones."""
