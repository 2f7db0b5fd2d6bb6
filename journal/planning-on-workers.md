# Planning on workers
