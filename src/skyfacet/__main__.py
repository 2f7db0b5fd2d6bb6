"""`python -m skyfacet`, for installations that have no console scripts."""

from skyfacet.cli import main

if __name__ == "__main__":
    main()
