"""A workload of a keyed table, joins, a materialized view and event time, with its oracle."""
