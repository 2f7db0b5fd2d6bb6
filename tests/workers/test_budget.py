from concurrent.futures import ThreadPoolExecutor, wait

from skyfacet.workers.budget import ByteSemaphore


def test_a_request_waits_for_room_and_an_oversized_one_for_solitude() -> None:
    budget = ByteSemaphore(10)
    budget.take(4)
    budget.take(6)
    with ThreadPoolExecutor() as pool:
        oversized = pool.submit(budget.take, 20)
        budget.give(6)
        assert not wait([oversized], timeout=0.2).done
        budget.give(4)
        oversized.result(timeout=60)
