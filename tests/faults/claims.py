"""What a campaign claims to test. One that never met such a thing has failed."""

from collections.abc import Iterable
from dataclasses import replace

from tests.audit.features import outlasted
from tests.faults.checker import Verdict
from tests.faults.clusters import Setup
from tests.faults.load import AuditUsers

PROMISE = "the campaign met what it claims to test"

_FEATURES = {
    "imagers": ("inverts", "predicts"),
    "astronomers": ("solves",),
    "calibrators": ("self-calibrations",),
    "pushers": ("regroupings",),
    "cubers": ("cubes", "dynamic spectra"),
    "followers": ("following runs",),
    "mosaickers": ("mosaics",),
    "polarimetrists": ("polarised runs",),
    "continuers": ("continued cleans",),
}


def features_used_by(audit: AuditUsers | None) -> list[str]:
    return [each for users, made in _FEATURES.items() if getattr(audit, users, 0) for each in made]


def claims_of(setup: Setup, audit: AuditUsers | None) -> list[str]:
    """Return the names of the evidence that a campaign with this cluster and these users owes."""
    claims = list(map(outlasted, features_used_by(audit)))
    if audit:
        claims += ["sharded steps seen part saved"] * setup.vast
        claims += ["runs seen to wait for a worker's plan"] * setup.vast
        claims += ["runs that outlasted a change of build"] * setup.upgrades
        claims += ["runs that ended with no room to spare"] * setup.tight
    return ["faults during runs", *(f"audit: {each}" for each in claims)]


def held_to(claims: Iterable[str], verdict: Verdict) -> Verdict:
    """Return the verdict, with a violation for each claim that has no evidence."""
    unmet = [f"There is no evidence of {c!r}." for c in claims if not verdict.evidence.get(c)]
    return replace(verdict, violations=verdict.violations | ({PROMISE: unmet} if unmet else {}))
