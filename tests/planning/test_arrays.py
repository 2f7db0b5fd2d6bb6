"""A plan is decoded although another thread's parsing upsets that of its arrays' headers."""

import ast

import pytest

from skyfacet.planning import Plan
from tests.support.plans import plan_of


@pytest.mark.parametrize("decode", [Plan.decode, Plan.decode_header])
def test_a_plan_is_decoded_although_the_parser_is_upset(monkeypatch, decode):
    plan, parse = plan_of(), ast.parse
    upsets = [SystemError("AST constructor recursion depth mismatch (before=36, after=33)")]

    def parse_unless_upset(*arguments, **options):
        if upsets:
            raise upsets.pop()
        return parse(*arguments, **options)

    monkeypatch.setattr(ast, "parse", parse_unless_upset)
    assert decode(plan.encode()).layout == plan.layout and not upsets
