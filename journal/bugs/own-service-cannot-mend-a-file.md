# With no service, a job could not mend its file's damaged chunk

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** Each repeat of the job ended in "Can't pickle local object", from 20 million visibilities on.

**Cause.** Sending processes are given the client's way of finding the service. That of a job's own service was a closure.

**Fix.** It is an object that is pickled as the service's address.

**Test.** `tests/embedded/test_alone.py::test_a_jobs_sending_processes_can_find_its_own_service`

**Cost.** None.
