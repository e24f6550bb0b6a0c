# Checked copies

## What is left
