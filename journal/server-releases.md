# Later releases of etcd and Ceph

## The problem

Everything had been run only on Debian 12's etcd 3.4.23 and Ceph 16.2.15. By upstream's notes, we could not connect to Ceph 20, back up etcd 3.6 or start 3.7.

## What was run

conda-forge had no Ceph, and no etcd after 3.4.16. Debian's unstable suite, in a chroot, gave Ceph 20.2.4 and etcd 3.5.30. We found no build of etcd 3.6 or 3.7, and read the sources of 3.6.0 and 3.7.5 instead.
Reading had foreseen one of Ceph's five faults.

| release | fault | known by | fix |
|---|---|---|---|
| Ceph 20 | Every connection failed, since it has no `auth_supported` | running | That setting is passed over where it is unknown. It stays for Ceph 16, where a thief could set it in the monitors |
| Ceph 20.2.4 | A new cluster's map allows only keys of the kind `aes256k` | its `monmaptool` | The first map names `aes` |
| Ceph 20 | No OSD came up after a crash, since its newest map is reported as a string | running | It is converted |
| Ceph 20 | A placement group's record has version 34, so no logs were compared | running | Versions 33 and 34 add fields at the end. One group's values were checked against `ceph-objectstore-tool` |
| Ceph 20 | No monitor started after the keys were replaced, since a user has a second, pending key | running | That key is replaced too, if it is set |
| etcd 3.6 | `etcdctl` has no `snapshot status` or `restore` | reading | `etcdutl`, from 3.5 on |
| etcd 3.7 | The flag `--experimental-peer-skip-client-san-verification` is gone | reading | Its new name, from 3.6 on |
| etcd 3.8 | Its development branch writes no `.snap` files, from which we tell a voter from a learner | reading | It is refused |

Our first fix for the flag set both names in the environment, so as to need no version. The source of 3.6 showed that it refuses to start with both.

Allowing only `aes` kept a site as secure as it was on Ceph 16, and less so than Ceph 20.2.4 would be by default. [The newer kind is now used](bugs/nodes-key-can-forge-an-admins.md) for tickets and for the nodes.

## Tests on Ceph 20.2.4 and etcd 3.5.30

These passed, unchanged: three tests of backups and restores, the tests of racks, power cuts with five members and with five monitors, adding monitors, destroying machines in turn with copies and with a code,
a rollback of a code's last moments, and two tests of replacing the keys. The rest of the suite was not run there. `tests/site/test_releases.py` checks the choice of flags and tools with scripts that stand for the servers.

## How far each release has been tried

| | tested | partly tested | never run |
|---|---|---|---|
| etcd 3.4 to 3.7 | 3.4.23 | 3.5.30 | 3.6 and 3.7, whose sources we have read |
| Ceph 16 to 20 | 16.2.15 | 20.2.4 | 17 to 19 |
