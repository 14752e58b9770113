# CI as one queue of jobs on pinned cores
