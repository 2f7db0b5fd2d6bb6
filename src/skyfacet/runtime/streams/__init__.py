"""Calls to workers over connections that are kept: Unix sockets, or between machines mutual TLS.

    calls       a process's `Streams`, which sends calls and serves its worker
    server      who may call a worker, and how a call is answered; with `pools` and `lobby`
    addresses   how a worker is found by its name; from other machines, through a `router`
    links       one connection, with its `framing`, `channels` and `tls`; the `poller` drives all

journal/streams.md has the measurements, and the designs that lost.
"""
