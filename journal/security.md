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

Three machines of 4 cores ran nodes, and three of 2 cores the store. The data were two dumps of `standin`, stored
(6.4e7 visibilities, 8,192 pixels). So few dumps make the exchange weigh heavily: 3.4 GB for 0.5 GB of input.
The unencrypted runs came first, and the machines' speed varies.

| seconds | token alone | mutual TLS |
|---|---|---|
| invert | 14.5, 14.9, 13.9, 13.6 | 13.0, 11.4, 12.3 |
| predict | 14.9, 11.6 | 14.2, 12.4 |

The cost is below the noise there, so **encryption is the default**. These runs spent much of their time in the store,
and would not show a cost of under about a tenth. We did not measure what TLS costs SeaweedFS.
