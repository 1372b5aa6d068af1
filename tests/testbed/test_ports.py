"""Port ranges for concurrent deployments."""

from chainfill.testbed import ports


def test_ranges_with_ephemeral_ports_come_last(tmp_path, monkeypatch):
    path = tmp_path / "ip_local_port_range"
    path.write_text("16384\t65535\n")
    monkeypatch.setattr(ports, "EPHEMERAL_RANGE_PATH", path)

    first_ports = ports.list_first_ports()

    assert sorted(first_ports[:29]) == list(range(9_000, 16_001, 250))
    assert min(first_ports[29:]) == 16_250
