"""The service that a command runs for itself when there is none, with no Ray and no Redis.

    command - keeper -+- API
                      +- coordinator                    (these only once workers are wanted,
                      +- gridders and facet workers      and while no other command has some)

The keeper imports the libraries once, while the command imports its own, and the others are its
forks. Each dies with its parent. The API, the coordinator and the workers are those of a cluster,
on the same catalog and store, so a run can pass between the two.
"""
