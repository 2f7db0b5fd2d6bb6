"""Observations: accepted chunk by chunk while open, then sealed and never changed.

A chunk is accepted by a confirmed write and then a commit, which expects the observation to be
unchanged and rewrites `chunks/ID/latest`. The commit that seals expects `latest` to be unchanged.
So a chunk that races with sealing is either in the table or was never acknowledged.
"""

from skyfacet.catalog import Catalog
from skyfacet.state.changes import marking
from skyfacet.state.observations.accepting import Accepting
from skyfacet.state.observations.batches import Batches, TakenChunks
from skyfacet.state.observations.damage import Damage
from skyfacet.state.observations.discarding import Discarding
from skyfacet.state.observations.keys import check_name
from skyfacet.state.observations.names import Names, copy_bytes, copy_id, streamed_observation
from skyfacet.state.observations.rows import Rows
from skyfacet.state.observations.sealing import Sealing
from skyfacet.state.observations.senders import Replayer, Senders
from skyfacet.store import Store

__all__ = [
    "Observations",
    "TakenChunks",
    "check_name",
    "copy_bytes",
    "copy_id",
    "streamed_observation",
]


class Observations:
    """The observations in the catalog and the store. Each method is that of one of its parts.

    It holds no state, so any number of processes may serve one observation at once.
    """

    def __init__(self, catalog: Catalog, store: Store, replayer: Replayer | None = None) -> None:
        catalog = marking(catalog)
        senders = Senders(catalog, store, replayer)
        names = Names(catalog, store, senders)
        rows = Rows(catalog, store, names, senders)
        damage = Damage(catalog, store, names, rows, senders)
        accepting = Accepting(store, names, rows, damage, senders)
        sealing = Sealing(catalog, store, names, rows, senders)
        discarding = Discarding(catalog, store, names, senders)

        self.get = names.get
        self.all = names.all
        self.versioned = names.versioned
        self.is_gone = names.is_gone
        self.open = names.open
        self.declare = names.declare
        self.deliveries = names.deliveries
        self.source_files = names.files.of
        self.origin = names.origin
        self.require_own_stokes_siblings = names.require_own_stokes_siblings
        self.reservation = names.reservation
        self.add_streamed = names.add_streamed
        self.create = names.create

        self.received = rows.received
        self.received_ranges = rows.received_ranges
        self.stored_chunks = rows.stored_chunks
        self.stored_pages = rows.stored_pages
        self.stored_bytes = rows.stored_bytes
        self.accepted_bytes = rows.accepted_bytes

        self.cut_batch = Batches(store, names, rows).cut

        self.chunk_checksum = damage.chunk_checksum
        self.find_damage = damage.find_damage
        self.damage_to_chunks = damage.damage_to_chunks
        self.documents = damage.documents
        self.mend_contents_of_copy = damage.mend_contents_of_copy

        self.accept = accepting.accept
        self.accept_several = accepting.accept_several
        self.has_accepted = accepting.has_accepted

        self.seal = sealing.seal
        self.seal_with = sealing.seal_with
        self.recover_copy = sealing.recover_copy

        self.abandon = discarding.abandon
        self.abandon_if_empty = discarding.abandon_if_empty
        self.delete_objects = discarding.delete_objects
