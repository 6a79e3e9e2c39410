from typing import NoReturn


class ProcessLocal:
    """Explains why multiprocessing cannot pass the object to another process."""

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"a crpc.{type(self).__name__} belongs to one process and cannot be pickled or "
                        "copied; create a new Client in each process")
