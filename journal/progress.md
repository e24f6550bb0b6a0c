# Progress
