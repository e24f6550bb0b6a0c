"""What every other package needs to know about this process and its Python."""
