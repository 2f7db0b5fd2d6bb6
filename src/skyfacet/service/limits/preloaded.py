"""What the fork server loads once, so that no child of the API spends time on it."""

import skyfacet.service.app
import skyfacet.simulate  # noqa: F401
from skyfacet.state.cluster.rules import own_rules

own_rules()
