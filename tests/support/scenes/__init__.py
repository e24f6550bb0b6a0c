"""Programs, faults and comparisons that several test files share."""
