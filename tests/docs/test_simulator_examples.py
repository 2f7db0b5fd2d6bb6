"""The Python examples of the simulator's guide run as they are written."""

import re
from pathlib import Path


def test_every_example_runs():
    text = (Path(__file__).parents[2] / "docs" / "simulator.md").read_text()
    examples, names = re.findall(r"```python\n(.*?)```", text, re.DOTALL), {}
    assert len(examples) == 3
    for example in examples:
        exec(example, names)
