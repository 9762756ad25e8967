"""A second workload, with large state and results, and its own clients and oracle."""
