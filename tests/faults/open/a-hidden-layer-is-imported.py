"""What a drawing has on a hidden layer shows to everybody once it is imported. With --control that layer is empty."""

from loft import CONTROL, Cluster, need


def box(name, layer):
    size = '<mxGeometry width="80" height="40" as="geometry"/>'
    return f'<mxCell id="{name}" value="{name}" vertex="1" parent="{layer}">{size}</mxCell>'


with Cluster("--sites", "1", "--servers", "1") as cluster:
    layers = '<mxCell id="0"/><mxCell id="1" parent="0"/><mxCell id="2" parent="0" visible="0"/>'
    cells = layers + box("Pump", 1) + ("" if CONTROL else box("Price", 2))
    path = cluster.dir / "plant.drawio"
    path.write_text(f"<mxfile><diagram><mxGraphModel><root>{cells}</root></mxGraphModel></diagram></mxfile>")
    cluster.loft("import", path)
    need("Price" not in cluster.loft("export", "--format", "svg"), "the hidden shape is in the picture")
