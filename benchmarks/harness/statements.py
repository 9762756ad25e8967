"""The SQL that a cluster must deploy for a load. The oracle restates it in ExtraView.java."""

import argparse
import re

from .systems import HOME, SINGLE_VIEW_WORKLOADS, SQL_FILES

KEY_EXPRESSIONS = {
    "by_session": {"session_id": "session_id"},
    "by_product_country_type": {name: name for name in ("product_id", "country", "event_type")},
    "by_network": {"network": "REGEXP_REPLACE(ip, '([.][0-9]+)+$', '')"},
    "by_browser": {"browser": "REGEXP_EXTRACT(user_agent, '(Chrome|Firefox)/[0-9]+')"},
}
FILTERED_VIEW_KEYS = ["product_id", "seller_id", "show_id", "country"]
EXTRA_VIEW = """
CREATE VIEW {name} AS
SELECT window_start, window_end, {columns}, COUNT(*) AS event_count, SUM(amount) AS total_amount
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '{seconds}' SECOND(4)))
{where} GROUP BY window_start, window_end, {keys};
"""


def parse_schema_options(load_arguments):
    """Returns those options of `spillway load` on which the SQL depends."""
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    parser.add_argument("--extra-views", type=lambda text: text.split(","), action="extend", default=[])
    parser.add_argument("--shape", type=str.lower)
    parser.add_argument("--tables", type=int, default=1)
    return parser.parse_known_args(list(map(str, load_arguments)))[0]


def create_script(workload, load_arguments):
    """Returns the statements of a workload, adapted to --extra-views, --shape and --tables."""
    options = parse_schema_options(load_arguments)
    script = "".join((HOME / "examples/curio" / name).read_text() for name in SQL_FILES[workload])
    if workload in SINGLE_VIEW_WORKLOADS:
        script = re.sub(rf"CREATE (MATERIALIZED VIEW|VIEW (?!{workload} )[^;]*GROUP BY)[^;]*;\n", "", script)
    script += "".join(map(_create_extra_view, options.extra_views))
    if options.shape == "nested":
        script = re.sub(r"(?<=CREATE TABLE events \()(.*?),(?=\s+arrival_time)", _nest_columns, script, flags=re.DOTALL)
    statements = re.findall(r"(CREATE (?:TABLE|VIEW|MATERIALIZED VIEW) (\w+).*?;\n)", script, re.DOTALL)
    names = re.compile(rf"\b({'|'.join(name for _, name in statements)})\b")
    for index in range(1, options.tables):
        script += "".join(names.sub(rf"\1_{index}", text) for text, _ in statements)
    return script


def create_drop_script(script):
    definitions = re.findall(r"CREATE (?:MATERIALIZED )?(\w+ \w+)", script)
    return "".join(f"DROP {definition};\n" for definition in reversed(definitions))


def _create_extra_view(name):
    seconds, where = 1, ""
    if match := re.fullmatch(r"filtered_(\d+)", name):
        number = int(match[1])
        key = FILTERED_VIEW_KEYS[number % len(FILTERED_VIEW_KEYS)]
        expressions, where = {key: key}, f"WHERE MOD(viewer_id, {number + 10}) <> 0"
    elif match := re.fullmatch(r"products_per_(\d+)_s", name):
        expressions, seconds = {"product_id": "product_id"}, match[1]
    elif name in KEY_EXPRESSIONS:
        expressions = KEY_EXPRESSIONS[name]
    else:
        raise SystemExit(f"unknown view '{name}' in --extra-views; docs/benchmarking.md lists them")
    columns = ", ".join(f"{expression} AS {column}" for column, expression in expressions.items())
    keys = ", ".join(expressions.values())
    return EXTRA_VIEW.format(name=name, columns=columns, seconds=seconds, where=where, keys=keys)


def _nest_columns(match):
    """Moves the columns into envelope.body, and keeps their names as computed columns."""
    names = re.findall(r"^ +(\w+)", match[1], re.MULTILINE)
    aliases = "".join(f"\n  {name} AS envelope.body.{name}," for name in names)
    return f"envelope ROW(body ROW({match[1]})),{aliases}"
