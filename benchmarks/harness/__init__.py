"""Runs `spillway load` against a freshly started system on this machine. See docs/benchmarking.md."""
