# An installed wheel could not ingest

Scripts: `install/an-installed-wheel-never-ingests`. State: fixed.

Found by: an independent tester.

**How it showed.** Installed from its wheel, Skyfacet answered every upload with 400, and the README's first command repeated it for 28 minutes, until it was stopped.

**Cause.** We overrode uvicorn's private protocol, and took bodies past it. uvicorn 1.0 counted those bytes as an oversized head. No dependency had an upper bound, and CI used only constraints.txt.
The client took any answer that was not one of ours for silence, which an upload outwaits for an hour.

**Fix.** The API has [its own small server](../own-http-server.md), and uvicorn is gone. A search of the source found five other libraries whose undocumented parts we use. Each is now bounded in pyproject.toml:

| library | what is used | why it stays |
|---|---|---|
| cryptography, pyOpenSSL | OpenSSL's functions, and a connection's address | [no public interface lets a native loop move TLS records](../streams.md) |
| Ray | its programs and its job's settings | it was already pinned |
| Typer | a command's parser | only it knows that an option was given twice |
| xarray | `xarray.core.indexing` | it is the only way to make a lazy array |

An answer of 3xx or 4xx that is not Skyfacet's now ends a request after eight tries, a few seconds, with its status and text. So does an upload that a living node keeps cutting off, after ten seconds in which no other got through.

**Test.** `tests/test_installed.py` builds the wheel, installs it with no constraints, and runs the README's two commands with no service and on `skyfacet up`.
`tests/test_packaging.py` fails if a library that has no bound is used by an unlisted module or a private attribute. It cannot see an undocumented method with a public name.
`tests/client/test_connection.py::test_a_refusal_that_is_not_ours_ends_an_upload_with_its_cause` and the test after it cover the client.

**Cost.** CI compiles and installs everything once more, in one test worker. A library's new release can now fail CI, as it would fail users. The bounds must be raised by hand.
