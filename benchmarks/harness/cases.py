"""The cases of benchmarks/width. Rates are in events per second over all tables."""

from dataclasses import dataclass


@dataclass(frozen=True)
class BurstCase:
    """`first_rate` is near the highest rate of three nodes on three cores, to shorten the search."""

    first_rate: int
    load_options: str = ""


@dataclass(frozen=True)
class GrowthCase:
    """One run of `seconds` at a constant rate for each size, which `options_by_size` defines."""

    rate: int
    options_by_size: dict
    seconds: int = 10


def _add_views(total_count):
    """The workload has three views of its own."""
    return "--extra-views " + ",".join(f"filtered_{number}" for number in range(total_count - 3))


_TEN_TABLES = "--tables 10 --producers 5 --consumers-per-view 1"

BURST_CASES = {
    "plain": BurstCase(1_000_000),
    "step": BurstCase(1_000_000, "--ramp 0"),
    "repeated-bursts": BurstCase(1_000_000, "--bursts 3 --hold 3 --tail 2"),
    "uniform-keys": BurstCase(300_000, "--keys uniform"),
    "2-kb-events": BurstCase(260_000, "--event-bytes 2048"),
    "no-compression": BurstCase(480_000, "--compression none"),
    "lz4": BurstCase(1_250_000, "--compression lz4"),
    "snappy": BurstCase(800_000, "--compression snappy"),
    "gzip": BurstCase(550_000, "--compression gzip"),
    "2000-producers": BurstCase(70_000, "--producers 2000"),
    "few-producers": BurstCase(1_400_000, "--producers 6"),
    "keyed-records": BurstCase(700_000, "--partitioning keyed"),
    "hot-partition": BurstCase(500_000, "--partitioning hot_key"),
    "http": BurstCase(800_000, "--protocol http"),
    "string-keys": BurstCase(380_000, "--extra-views by_session"),
    "composite-keys": BurstCase(500_000, "--extra-views by_product_country_type"),
    "regular-expressions": BurstCase(500_000, "--extra-views by_network,by_browser"),
    "nested-events": BurstCase(1_000_000, "--shape nested"),
    "20-views": BurstCase(340_000, _add_views(20)),
    "10-tables": BurstCase(700_000, _TEN_TABLES),
}

_TEN_SECOND_VIEW = "--extra-views products_per_10_s"

GROWTH_CASES = {
    # A window's 1.5 million events have 1.0 million distinct keys out of 1.72 million.
    "groups": GrowthCase(
        150_000,
        {
            "100,000": f"{_TEN_SECOND_VIEW} --keys uniform --products 100000",
            "1,000,000": f"{_TEN_SECOND_VIEW} --keys uniform --products 1720000",
        },
        seconds=20,
    ),
    "event-bytes": GrowthCase(50_000, {"400": "", "4,000": "--event-bytes 4000"}),
    "views": GrowthCase(100_000, {"3": "", "30": _add_views(30)}),
    "tables": GrowthCase(100_000, {"1": "", "10": _TEN_TABLES}),
    "producers": GrowthCase(10_000, {"200": "--producers 200", "2,000": "--producers 2000"}),
    "window-length": GrowthCase(
        300_000, {"1 s": "--extra-views products_per_1_s", "10 s": _TEN_SECOND_VIEW}
    ),
    # The run contains a whole minute wherever it starts.
    "minute-window": GrowthCase(300_000, {"60 s": "--extra-views products_per_60_s"}, seconds=120),
}
