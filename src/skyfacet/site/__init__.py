"""The launchers of a site's catalog (etcd) and store (Ceph or SeaweedFS), for `skyfacet site`."""
