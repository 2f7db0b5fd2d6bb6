"""Imaging weights, deconvolution and calibration, as plain functions on arrays.

See docs/imaging.md.
"""
