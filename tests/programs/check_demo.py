"""What `make demo` has left in out/ shows the earth that it imaged. `make check-demo` runs this."""

import json
import math
import unittest

from job_test import SOURCE
from PIL import Image
from test_programs import read_volume

OUT = SOURCE / "out"
TRACES, SAMPLES = 576, 256
PIXELS_PER_CELL = 2

# From examples/rtm/earth_model.cpp: each layer's top, dip and uplift, in cells of the whole grid,
# and whether its rock is faster or slower than that above.
BORDER = 32
LAYERS = [(68, 0, 0, +1), (96, 0.03, 9, +1), (122, 0.05, 20, -1), (146, 0.06, 30, +1),
          (178, 0.07, 44, +1), (204, 0.07, 54, -1), (232, 0.07, 64, +1), (268, 0, 0, +1)]
# The dome and its flanks. The fault and the edges are too dimly lit for so simple a check.
WELL_LIT = range(90, 361, 10)


def depth_of(trace, top, dip, uplift):
    x = trace + BORDER
    return top + dip * (x - 320) - uplift * math.exp(-((x - 235) / 85) ** 2) - BORDER


class Demo(unittest.TestCase):
    def assert_shows_the_reflectors(self, contrast):
        """contrast(trace, sample) is positive on the line above faster rock, and negative above slower."""
        for number, (*shape, sign) in enumerate(LAYERS):
            for trace in WELL_LIT:
                depth = depth_of(trace, *shape)
                line = max(range(round(depth) - 6, round(depth) + 7),
                           key=lambda z: sign * contrast(trace, z))
                # Nothing reflects above the first layer.
                background = max(abs(contrast(trace, z)) for z in range(18, 26))
                where = f"reflector {number} in trace {trace}"
                self.assertAlmostEqual(line, depth, delta=2, msg=where)
                self.assertGreater(sign * contrast(trace, line), 3 * background, where)

    def test_the_picture(self):
        with Image.open(OUT / "rtm.png", formats=["PNG"]) as picture:
            self.assertEqual(picture.size, (TRACES * PIXELS_PER_CELL, SAMPLES * PIXELS_PER_CELL))
            pixels = picture.convert("L").load()

        def contrast(trace, sample):
            above, here, below = (pixels[trace * PIXELS_PER_CELL, z * PIXELS_PER_CELL]
                                  for z in (sample - 3, sample, sample + 3))
            return above - 2 * here + below

        self.assert_shows_the_reflectors(contrast)

    def test_the_segy_file(self):
        traces = read_volume(self, OUT / "rtm.sgy")["traces"]

        def contrast(trace, z):
            """The third derivative with depth, as examples/rtm/picture.cpp draws it."""
            samples = traces[trace]
            return z ** 1.5 * (samples[z + 2] - 2 * samples[z + 1] + 2 * samples[z - 1] - samples[z - 2])

        self.assert_shows_the_reflectors(contrast)
        self.assertTrue(all(any(samples) for samples in traces), "a trace was never written")

    def test_the_job_overflowed_and_recovered(self):
        report = json.loads((OUT / "demo-report.json").read_text())
        self.assertEqual((report["exit_code"], report["fatal_error"]), (0, None))
        self.assertGreater(report["recoveries"], 0)
        self.assertGreater(report["messages_rejected"], 0)
        self.assertEqual(report["recoveries_unconfirmed"], 0)
