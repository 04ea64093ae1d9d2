"""neighbour.py OWN OTHER: listens, and fails if it can reach the other test, which listens too."""

import json
import os
import socket
import sys
import tempfile
import time
from pathlib import Path

own, other = sys.argv[1:]


def exchange(step, value=None):
    """Returns the other's value, once it has come as far."""
    Path(f"{own}.draft").write_text(json.dumps(value))
    os.rename(f"{own}.draft", f"{own}.{step}")
    while not Path(f"{other}.{step}").exists():
        time.sleep(0.01)
    return json.loads(Path(f"{other}.{step}").read_text())


def reaches(family, address):
    with socket.socket(family) as caller:
        return caller.connect_ex(address) == 0


# Below the ephemeral range, or a call could be connected to itself.
port = {"first": 19001, "second": 19002}[own]
with socket.create_server(("", port)), socket.socket(socket.AF_UNIX) as local:
    local.bind(f"\0{own}")
    local.listen()
    others_port, others_folder = exchange("listens", [port, tempfile.gettempdir()])
    faults = {"cannot call itself by its host's name":
              not reaches(socket.AF_INET, (socket.gethostname(), port)),
              "reached the other's port": reaches(socket.AF_INET, ("127.0.0.1", others_port)),
              "reached the other's abstract socket": reaches(socket.AF_UNIX, f"\0{other}"),
              "shares the other's TMPDIR": tempfile.gettempdir() == others_folder}
    exchange("has_called")
sys.exit("; ".join(fault for fault, is_there in faults.items() if is_there) or 0)
