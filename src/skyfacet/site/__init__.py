"""The launchers of a site's catalog (etcd) and store (Ceph), for `skyfacet site`."""
