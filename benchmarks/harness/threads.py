"""Background threads that run for the duration of a block."""

import threading
from contextlib import contextmanager


@contextmanager
def run_in_background(functions):
    """Calls each function on its own thread, with an event that is set when the block ends."""
    has_ended = threading.Event()
    threads = [threading.Thread(target=function, args=(has_ended,)) for function in functions]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        has_ended.set()
        for thread in threads:
            thread.join()
