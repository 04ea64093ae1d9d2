"""The layers of src/ hold, and the check notices when they do not."""

import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def check(source):
    return subprocess.run([ROOT / "tools/check-layers", source], capture_output=True, text=True)


class Layers(unittest.TestCase):
    def complaint_about(self, file, line):
        """What the check says of a copy of src/ with one more line in that file."""
        with tempfile.TemporaryDirectory() as folder:
            source = shutil.copytree(ROOT / "src", Path(folder) / "src")
            with open(source / file, "a") as out:
                print(line, file=out)
            result = check(source)
        self.assertEqual(result.returncode, 1)
        return result.stderr

    def test_the_tree_keeps_its_layers(self):
        result = check(ROOT / "src")
        self.assertEqual(result.returncode, 0, result.stderr)

    def test_a_forbidden_include_is_named(self):
        for file, header in [
            ("protocol/agent/flow/outflows.h", "protocol/agent/machine.h"),
            ("protocol/rank/channel/channels.h", "../endpoint.h"),
            ("protocol/rank/endpoint.h", "protocol/agent/base/record.h"),
            ("protocol/common/packet.h", "os/clock.h"),
        ]:
            with self.subTest(file):
                complaint = self.complaint_about(file, f'#include "{header}"')
                self.assertIn(f"{file} includes {header}", complaint)

    def test_a_file_outside_every_layer_is_named(self):
        complaint = self.complaint_about("protocol/stray.h", "")
        self.assertIn("protocol/stray.h is in no layer", complaint)

    def test_a_cycle_cannot_be_declared(self):
        self.assertIn("not listed before it", self.complaint_about("layers.txt", "one: other"))


if __name__ == "__main__":
    unittest.main()
