# A job imaged another user's observation in place of the file that it was given

Scripts: `files/name-beats-file`, `security/file-name-is-anothers-observation`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `skyfacet invert obs.ms` imaged whatever observation was named `obs.ms`, or had the name that is made
up for that file, and said nothing.

**Cause.** An observation's name won over a file, and a made-up name was trusted without a look at its owner or
fingerprint.

**Fix.** A file that exists wins, and the command says which it took whenever an observation has a file's name. A
made-up name that holds another owner's data, or other data, is passed over for the next in a fixed sequence.

**Test.** `tests/cli/test_names.py::test_a_file_wins_over_an_observation_of_its_name`,
`test_a_made_up_name_that_holds_other_data_is_passed_over`

**Cost.** An observation that is named after a file must be imaged from another folder than that file's.
