"""The faults of the campaign, and their schedule."""
