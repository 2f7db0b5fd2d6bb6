# Packed tiles
