#!/usr/bin/python3
"""Prints the table of an earlier results.json, and draws its plot."""

import argparse
import json
from pathlib import Path

import plot
import table
from cases import CASES
from measure import Outcome, Series


def read_outcomes(path):
    cases = {case.name: case for case in CASES}
    outcomes = []
    for saved in json.loads(path.read_text())["cases"]:
        series = {name: Series(**fields) for name, fields in saved["series"].items()}
        outcomes.append(Outcome(**saved | {"case": cases[saved["case"]["name"]], "series": series}))
    return outcomes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("--plot", type=Path, metavar="PNG")
    arguments = parser.parse_args()
    outcomes = read_outcomes(arguments.results)
    print(table.summary(outcomes))
    if arguments.plot:
        plot.draw(outcomes, arguments.plot)


if __name__ == "__main__":
    main()
