# `make docs` builds build/site. Pages keep their places in the repository: see docs/hooks.py.
site_name: Skyfacet
site_dir: build/site
strict: true
use_directory_urls: false
hooks: [docs/hooks.py]
watch: [README.md, journal]

theme:
  name: material
  font: false # they would come from outside
  logo: src/skyfacet/service/viewer/static/logo.svg
  favicon: src/skyfacet/service/viewer/static/logo.svg
  features: [content.code.copy, navigation.footer, navigation.sections]
  palette:
    - {media: "(prefers-color-scheme: light)", scheme: default, primary: black}
    - {media: "(prefers-color-scheme: dark)", scheme: slate, primary: black}

validation:
  omitted_files: warn
  absolute_links: warn
  unrecognized_links: warn
  anchors: warn

markdown_extensions:
  - tables
  - pymdownx.superfences
  - toc: {permalink: true, toc_depth: 3}

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [src]
          options:
            heading_level: 3
            members_order: source
            separate_signature: true
            show_if_no_docstring: true
            show_root_heading: true
            show_root_full_path: false
            show_signature_annotations: true
            show_source: false
            filters: ["!^_"]

nav:
  - README.md
  - Making images:
      - docs/tutorial.md
      - docs/wsclean.md
      - docs/usage.md
      - docs/python.md
      - docs/imaging.md
      - docs/selection.md
      - docs/cubes.md
      - docs/mosaics.md
      - docs/polarisation.md
      - docs/cleaning.md
      - docs/calibration.md
      - docs/selfcal.md
      - docs/quality.md
      - docs/deep-fields.md
      - docs/limits.md
      - docs/beams.md
      - docs/formats.md
      - docs/exports.md
      - docs/following.md
      - docs/regrouping.md
      - docs/queue.md
      - docs/page.md
      - docs/simulator.md
  - Running a cluster:
      - docs/operations.md
      - docs/storage.md
      - docs/ceph.md
      - docs/deployment.md
      - docs/monitoring.md
      - docs/runbook.md
      - SECURITY.md
  - How it works:
      - docs/transform.md
      - docs/planning.md
      - docs/architecture.md
      - docs/promises.md
      - docs/simulation.md
      - docs/glossary.md
      - CONTRIBUTING.md
      - docs/performance.md
      - docs/rehearsal.md
      - docs/scaling.md
      - docs/benchmarks.md
      - journal/README.md
  - Reference:
      - CHANGELOG.md
      - docs/reference/commands.md
      - docs/reference/python.md
      - docs/http.md
      - docs/reference/routes.md

not_in_nav: journal/*
