"""Reads the exports of sample.jsonl, in the folder given, with readers that share no code with Loft."""

import csv
import json
import sys
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import resvg_py
from ezdxf.entities.line import Line
from ezdxf.entities.text import Text
from ezdxf.filemanagement import readfile
from ezdxf.lldxf.encoding import decode_dxf_unicode

SVG = "{http://www.w3.org/2000/svg}"
ENDS = ["x1", "y1", "x2", "y2"]
Shapes = dict[str, dict[str, Any]]


def check_dxf(path: Path, shapes: Shapes) -> None:
    drawing = readfile(path)
    audit = drawing.audit()
    assert not audit.errors and not audit.fixes, [it.message for it in audit.errors + audit.fixes]
    assert drawing.units == 4, "millimetres"
    entities: dict[str, list[Any]] = {}
    for entity in drawing.modelspace():
        assert entity.dxf.layer in drawing.layers
        entities.setdefault(entity.get_xdata("LOFT")[0].value, []).append(entity)
    assert len(entities) == len(shapes)
    layers = {entities[name][0].dxf.layer.lower() for name in ["V1", "P1", "TK", "P2", "P3"]}
    assert len(layers) == 4 and {"fuel", "a_b _c_"} < layers, layers
    for name in ["P1", "P2", "P3"]:
        [line] = entities[name]
        assert isinstance(line, Line)
        start, end = line.dxf.start, line.dxf.end
        assert [start.x, -start.y, end.x, -end.y] == [shapes[name][field] for field in ENDS]
    assert max(x for x, _ in entities["TK"][0].get_points("xy")) == 1700.001
    texts = {name: it for name, all_ in entities.items() for it in all_ if isinstance(it, Text)}
    assert texts["V1"].plain_text() == shapes["V1"]["label"]
    assert [it.plain_text() for it in entities["@it's"] if isinstance(it, Text)] == ["a", "  0", "EOF "]
    lines = [decode_dxf_unicode(it.plain_text()) for it in entities["TK"] if isinstance(it, Text)]
    assert " ".join(lines) == shapes["TK"]["label"], lines


def check_svg(path: Path, shapes: Shapes) -> None:
    root = ElementTree.parse(path).getroot()
    assert [root.get("width"), root.get("height")] == [f"{it}mm" for it in root.attrib["viewBox"].split()[2:]]
    layers = [layer.get("{http://www.inkscape.org/namespaces/inkscape}label") for layer in root.findall(f"{SVG}g")]
    assert set(layers) == {shape.get("system") or "no system" for shape in shapes.values()}
    for name in ["P1", "P2", "P3"]:
        [line] = root.findall(f".//*[@data-shape='{name}']/{SVG}line")
        assert [float(line.attrib[field]) for field in ENDS] == [shapes[name][field] for field in ENDS]
    for name in ["V1", "TK", "L"]:
        lines = root.findall(f".//{SVG}text[@data-shape='{name}']")
        assert " ".join(it.text or "" for it in lines) == shapes[name]["label"]
    assert len(resvg_py.svg_to_bytes(svg_path=str(path), width=800, dpi=96)) > 5000, "a picture, not a blank"


def check_drawio(path: Path, shapes: Shapes) -> None:
    cells = {cell.get("id"): cell for cell in ElementTree.parse(path).iter("object")}
    assert len(cells) == len(shapes) + 1
    assert cells["V1"].get("label") == shapes["V1"]["label"]


def check_csv(path: Path, shapes: Shapes) -> None:
    with path.open(encoding="utf-8-sig", newline="") as file:
        rows = {row["id"]: row for row in csv.DictReader(file)}
    assert len(rows) == len(shapes)
    assert [rows[name]["length_mm"] for name in ["P1", "P2", "P3"]] == ["780", "500", "300.001"]
    assert rows["V1"]["label"] == shapes["V1"]["label"]


def main(folder: Path) -> None:
    lines = map(json.loads, (folder / "sample.jsonl").read_text(encoding="utf-8").splitlines())
    shapes = {line["shape"]: line for line in lines if "shape" in line}
    check_dxf(folder / "sample.dxf", shapes)
    check_svg(folder / "sample.svg", shapes)
    check_drawio(folder / "sample.drawio", shapes)
    check_csv(folder / "sample.csv", shapes)


main(Path(sys.argv[1]))
