# Nights in one frame

## The problem

A cube's planes were in the telescope's own frame. The orbit moves a line by up to 60 km/s between nights, which is eleven of MeerKAT's finest wide-band channels,
so nights could not be joined. The aim was a centroid right to a tenth of a channel, with the flux kept, and with every promise that other planes have.

## The options

Only the last was built. The figures of the others are arithmetic, and not measurements.

| way | centroid | why not |
|---|---|---|
| each sample goes to the nearest plane | wrong by up to half a channel | it misses the aim |
| interpolate the visibilities to each plane's frequency, as CASA does | exact | it averages two places of the uv plane, which smears far sources. It needs a rule for flags, and both neighbours, which may be in different chunks |
| shift each row by a Fourier transform | exact, and no broader | it needs whole rows without flags, and rings beside a narrow line |
| **share each sample's weight by its overlap with each plane** | exact | a plane of one channel has two or three times the samples |

Sharing is linear interpolation of the image, and not of the data. A plane is then an ordinary weighted sum of unchanged samples, so its task, its PSF, its digest and `verify` needed no change.
A flat continuum stays exactly flat, whatever is flagged. It broadens a line as any linear interpolation does.

Rows are cut into groups whose shifts agree to a channel, so that a plane takes at most two more channels from each than it spans.

## The planes

We first meant to divide the range of all the nights evenly. But then 64 planes of two nights with 64 channels are not one channel wide, and their noise beats along the band.
So they are the first observation's. The price is that other nights' channels beyond them are left out, and the run says so.

## The velocities

They come from ERFA, which astropy's rest on. Astropy's classes read tables of the Earth's rotation and try to fetch newer ones, which a gridder must never do. Leaving those out costs 0.03 m/s.
The tests hold the result against astropy's `radial_velocity_correction` to 0.3 m/s, apart from its steady 4.6 m/s for the slowing of clocks, and against casacore's measures to 2 m/s, for 160 random times and pairs of frames.

A row does not say which observation it is of, so its time decides. Observations that overlap in time, and differ in site or frame, are therefore refused.

## Measured

Two nights 81 days apart, each of ten hours, with channels of 0.85 km/s and a line with a sigma of 0.7 channels that casacore placed: the centroid was within 0.01 channels, in the whole cube and in single dumps,
and the flux within 0.1%. `tests/cubes/test_frames.py` repeats that.

## Uniform weights

A review found a plane with uniform weights 200% from its own direct sum, and doubted that sum. With planes of one channel ours was 10% off too, and the fault was the sum's.
At the middle dump a channel overlaps the next plane by a rounding error, and uniform weights raise that to 1 wherever the plane's own channel is flagged. Shares under 1e-7 are none in the product. With the same rule the two agree to 1e-6, which the tests now hold.

## Not done

Dynamic spectra are not aligned. The shift is that of the image's centre, for every pixel. Files of several nights that were ingested as one observation, each with its own tuning, are aligned,
but their planes follow the interleaved channels. Speed was not measured.
