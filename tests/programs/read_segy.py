"""Prints what segyio finds in a SEG-Y file, as JSON. It needs Debian's own Python."""

import json
import sys

import segyio

with segyio.open(sys.argv[1]) as file:
    traces = file.trace.raw[:]
    print(json.dumps({
        "text": file.text[0].decode(),
        "format": str(file.format),
        "inlines": file.ilines.tolist(),
        "crosslines": file.xlines.tolist(),
        "depths": file.samples.tolist(),
        "x": file.attributes(segyio.TraceField.CDP_X)[:].tolist(),
        "traces": traces.tolist(),
        "peak": float(abs(traces).max()),
        "peak_trace": int(abs(traces).max(axis=1).argmax()) + 1,
    }))
