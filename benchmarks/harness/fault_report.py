"""Relates the windows of a JSON report to the faults of its run."""

import math
import statistics
from datetime import datetime, timezone

LATE_MILLIS = 200


def get_start_epoch_seconds(report):
    seconds, _, fraction = report["start_time"].rstrip("Z").partition(".")
    return datetime.fromisoformat(seconds).replace(tzinfo=timezone.utc).timestamp() + float(f"0.{fraction}0")


def format_fault_table(report, faults):
    """`faults` holds pairs of a Unix time and a label. A fault has the windows up to the next one."""
    start = get_start_epoch_seconds(report)
    faults = sorted((epoch_seconds - start, label) for epoch_seconds, label in faults)
    lines = [
        f"{'Windows (ms) after':26} {'second':>7} {'worst':>6} {'at':>7} {'median':>6}"
        f" {f'over {LATE_MILLIS}':>8}  first windows"
    ]
    for (second, label), (next_second, _) in zip(faults, [*faults[1:], (math.inf, "")]):
        windows = [window for window in report["windows"] if second <= window["end_seconds"] < next_second]
        if not windows:
            lines.append(f"{label:26} {second:7.1f}  no window")
            continue
        delays = [window["delay_millis"] for window in windows]
        worst = windows[delays.index(max(delays))]
        lines.append(
            f"{label:26} {second:7.1f} {max(delays):6.0f} {worst['end_seconds'] - second:+7.1f}"
            f" {statistics.median(delays):6.0f} {sum(delay > LATE_MILLIS for delay in delays):8}  "
            + " ".join(f"{delay:.0f}" for delay in delays[:6])
        )
    return "\n".join(lines)


def format_late_windows(report):
    """Lists each late window with its end in UTC, which is how the nodes' logs name it."""
    start = get_start_epoch_seconds(report)
    return "\n".join(
        f"{datetime.fromtimestamp(round(start + window['end_seconds']), timezone.utc):%H:%M:%S}"
        f" {window['end_seconds']:7.1f} s {window['delay_millis']:6.0f} ms"
        for window in report["windows"]
        if window["delay_millis"] > LATE_MILLIS
    )


def format_timeline_table(report, faults):
    """As `format_fault_table`, for the `Fault`s of the command line."""
    start = get_start_epoch_seconds(report)
    return format_fault_table(report, [(fault.compute_epoch_seconds(start), fault.label) for fault in faults])
