"""The machines of a run and its schedule, from a JSON file with the fields of Layout."""

import dataclasses
import json
import pathlib

ZONE_COUNT = 3
LOST_ZONE = 0
PARTITIONS_PER_NODE = 50
SERIES_SECONDS = 5
# A zone is drained at the start of its phase, and gets SIGTERM this much later.
DRAIN_SECONDS = 8
# Each phase lasts from its offset in seconds until the next one.
PHASES = {
    "steady": 0, "large transaction": 50, "storm": 155, "restart 0": 200, "restart 1": 240, "restart 2": 280,
    "crash": 320, "crash return": 335, "zone loss": 355, "zone return": 380, "end": 420,
}


@dataclasses.dataclass
class Layout:
    """Machines are numbered from 0: the servers by zone, the drivers, the feed readers, and one operator."""

    host_format: str
    server_count: int
    nodes_per_server: int
    driver_count: int
    reader_count: int
    account_count: int
    payments_per_second: int
    hot_payee_rate: float
    switches_per_hour: int
    # Several machines can share a host for a rehearsal, if each gets this many ports of its own.
    port_stride: int = 0

    def get_role(self, index: int) -> tuple[str, int]:
        """Returns the role of a machine, and its index among those with that role."""
        for role, count in ("server", self.server_count), ("driver", self.driver_count), ("reader", self.reader_count):
            if index < count:
                return role, index
            index -= count
        return "operator", index

    def get_zone(self, index: int) -> int:
        return index * ZONE_COUNT // self.server_count

    def list_counterparts(self, index: int) -> list[int]:
        """Returns one server of each zone, beginning with index if that is a server."""
        return [(index + offset * self.server_count // ZONE_COUNT) % self.server_count for offset in range(ZONE_COUNT)]

    def list_node_ids(self, index: int) -> range:
        return range(index * self.nodes_per_server + 1, (index + 1) * self.nodes_per_server + 1)

    def format_address(self, index: int, base_port: int) -> str:
        return f"{self.host_format.format(index)}:{base_port + index * self.port_stride}"

    def format_node_address(self, node_id: int, base_port: int = 7400) -> str:
        index, offset = divmod(node_id - 1, self.nodes_per_server)
        return self.format_address(index, base_port + offset)

    def format_http_address(self, node_id: int) -> str:
        return self.format_node_address(node_id, 8400)

    def format_bare_address(self, index: int) -> str:
        return self.format_address(index, 9400)


def read_layout(path: pathlib.Path) -> Layout:
    return Layout(**json.loads(path.read_text()))
