# Locking every port

## The problem

The API asked for a token, but nothing behind it did. With no secret, an outside check made itself an admin by one
POST to etcd, destroyed accepted data by one DELETE to a filer, and was sent Ray's token after writing `leader`.
Our advice was a private network. That is no help under Slurm, where 40 users can log in to the nodes.

## One certificate for the site

| option | for | against |
|---|---|---|
| A certificate for each machine and role | one could be withdrawn | neither etcd 3.4 as we run it nor SeaweedFS would limit what its holder does. Any node can write the whole catalog, and a borrowed Slurm node has no name in advance |
| etcd's passwords, and SeaweedFS's signed tokens | no certificates | secrets in the clear, and a master hands out write tokens to whoever asks |
| **One certificate that names every server** | one folder to copy, and one rule for every port | a leak means a new authority and a restart |

We chose the last, since all holders are equally trusted anyway. Ray checks a peer's certificate against its
address, and nodes come and go. So Ray has a second authority, whose key every node derives from the engine's secret,
and each node issues its own certificate as it starts. That needs no files to be copied, and serves `skyfacet up` too.

## What we guessed wrongly

The test takes its ports from the running processes, and not from a list. It first requires each to answer the right
certificate, so that a port cannot pass by being dead. That found what reading the settings had not.

- With TLS on, SeaweedFS's master **still listens on 127.0.0.1 without it**, unless it is bound to every address.
  The launcher now binds that port first, without listening, for each of SeaweedFS's servers.
- Ray sets the mode of its folders to 777, including the one with its sockets. Only the scratch folder above protected
  them, and only if Skyfacet had made it. The node now closes it whoever made it.
- etcd logs a warning for every request that comes through its JSON gateway with a common name in the
  certificate. Ours have none.

## What encrypting Ray costs

Each figure is one run, and `SKYFACET_ENGINE_TLS` is the only difference between the columns. The first four rows are from
8 cores of a busy machine, with the two settings taken in turn. The last two are from three separate machines of 4 cores
and SeaweedFS, with the unencrypted runs first.

| | exchange | token alone | mutual TLS |
|---|---|---|---|
| `benchmarks.exchange`, invert, seconds | 5.4 GB | 4.6, 5.0, 4.4 | 5.3, 6.7, 6.2 |
| the same, predict | 5.4 GB | 5.5, 7.8, 6.2 | 6.3, 14.5, 6.8 |
| `standin` with 8 dumps, invert, CPU seconds | 2.7 GB | 65, 69, 63, 62, 60 | 75, 64, 67, 72, 62 |
| the same, seconds | | 9.5, 16.5, 12.4, 14.4, 9.1 | 16.3, 14.3, 17.5, 14.2, 9.1 |
| `standin` with 2 dumps on separate machines, invert, seconds | 3.4 GB | 14.5, 14.9, 13.9, 13.6 | 13.0, 11.4, 12.3 |
| the same, predict | | 14.9, 11.6 | 14.2, 12.4 |

By the medians, encryption costs one to two CPU seconds for each GB exchanged. That is 10 to 35% of a pass that does nothing but
exchange, and about 5% of the CPU of an invert of 8 dumps. A longer observation exchanges much less for each visibility, so we expect,
but did not measure, 1 or 2% for the whole `standin`. Our first measurement was the one on separate machines, where the store hid the cost.

**Encryption is the default**, for `skyfacet up` too. Without it, a user who takes the port of a head that is about to start is sent
the token that runs any code on any node, and loopback does not prevent that. We did not measure what TLS costs SeaweedFS.
