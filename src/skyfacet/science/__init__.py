"""What astronomers do around the transform: arrays in, arrays out. See docs/imaging.md."""
