# During a partial outage of Ceph, sound objects were blamed

Scripts: none, since an independent review found it. State: fixed.

Found by: an independent review.

**How it showed.** With two OSDs of eight killed, the check that `scrub` and `verify` use listed 8 of 48 sound objects as unreadable. Committing a model called such a tile one that had not arrived, which is bad input and is not tried again.

**Cause.** Since 61eefe1, an object is suspect if it fails while a new one can be written and read. That probe tries only a few placement groups. The commit took a suspect tile for a missing one.

**Fix.** The probe fails while the monitors report a placement group that is out of service, so the error is an outage. The commit passes a suspect tile's error on, as an outage too.

**Test.** `tests/store/test_unreadable_objects.py::test_no_object_is_suspect_while_a_placement_group_is_out_of_service` and `tests/state/test_models.py::test_a_tile_whose_servers_may_be_away_is_an_outage_and_no_bad_input`

**Cost.** A failed read asks the monitors once more. No object is named while any pool of the Ceph cluster has a group out of service.

**What is left.** S3 cannot say that some of its servers are away. There a scrub still names such an object, in words that say to check the servers first.
