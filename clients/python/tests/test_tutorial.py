import re
from pathlib import Path

import pytest
from conftest import Gateway

TUTORIAL = Path(__file__).parents[3] / "docs" / "tutorial.md"


def test_each_example_prints_what_the_tutorial_says(gateway: Gateway, capsys: pytest.CaptureFixture[str]) -> None:
    text = TUTORIAL.read_text().replace("http://localhost:7400", gateway.url)
    examples = re.findall(r"```python\n(.*?)```\n\n```text\n(.*?)```", text, re.DOTALL)
    assert len(examples) == text.count("```python") > 0
    session: dict[str, object] = {}
    for code, output in examples:
        exec(code, session)  # noqa: S102
        assert capsys.readouterr().out == output
