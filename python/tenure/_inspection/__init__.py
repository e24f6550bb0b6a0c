"""Reads what the job's modules and objects contain. Pickling and the rule for state are both built on it.

- `modules` says which modules are the job's, and `history` when each was imported or assigned to.
- `declarations` has the names that the program has declared as sent, local or constant.
- `reach` is the one walk over what a value leads to, and `mapped_files` checks that an array can be read.
- `digests` lets two processes compare their variables, and `refusal` is a worker's verdict that they differ.
"""
