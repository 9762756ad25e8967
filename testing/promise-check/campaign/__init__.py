"""The fault campaign of docs/promise-check.md."""
