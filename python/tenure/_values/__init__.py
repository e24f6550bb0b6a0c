"""How values, classes and exceptions are pickled, and how a rebuilt result is compared with the first."""
