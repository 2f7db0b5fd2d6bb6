# Skies that change, and transmitters

`benchmarks.changing_skies` draws six kinds of sky, on compact, Y-shaped and cored arrays of up to 64 antennas, four in ten of them with an extended source.
They have a transmitter, a transmitter beside a line or a flare, a variable source, an absorption line, a limit on reads, or gains that truly share a drift.
Seeds 0 to 17 were fixed before any change, and every change was judged on them.
