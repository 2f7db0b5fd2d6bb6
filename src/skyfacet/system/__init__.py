"""What a process asks of its machine: cores, memory, logs and child processes."""
