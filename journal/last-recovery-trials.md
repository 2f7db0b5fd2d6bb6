# The last trials of recovery

These are still to be made, on the final code.
