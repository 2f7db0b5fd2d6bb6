"""Reading what /metrics gives."""

from prometheus_client.parser import text_string_to_metric_families


def samples(text: str) -> dict[tuple[str, ...], float]:
    """By name, without its prefix, and then the labels' values in the order of their names."""
    found = {}
    for family in text_string_to_metric_families(text):
        for each in family.samples:
            labels = (value for _, value in sorted(each.labels.items()))
            found[each.name.removeprefix("skyfacet_"), *labels] = each.value
    return found
