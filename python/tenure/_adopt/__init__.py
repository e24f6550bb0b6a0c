"""`tenure adopt`, which finds the declarations that a script needs. It only advises, so it may guess."""
