# The bugs of the last round

Each page says how a bug showed, what caused it, how it was fixed and which test shows it.
