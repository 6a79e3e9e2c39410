"""Sessions to the shards of a replicated service."""

from __future__ import annotations

import operator
from collections.abc import Iterable

from . import _native
from ._call import BytesLike
from ._process_local import ProcessLocal
from ._session import Session


class ShardedSession(ProcessLocal):
    """One Session for each shard, which follows its primary and repeats what a takeover left unexecuted.

    Thread-safe. Client.open_sharded_session creates it.
    """

    def __init__(self, shards: Iterable[Session]) -> None:
        self._shards = tuple(shards)

    @property
    def shard_count(self) -> int:
        return len(self._shards)

    def get_shard(self, shard_index: int) -> Session:
        """Raises IndexError unless `shard_index` is from 0 to `shard_count` - 1."""
        if not 0 <= operator.index(shard_index) < self.shard_count:
            raise IndexError(f"shard_index is {shard_index}, but must be from 0 to {self.shard_count - 1}")
        return self._shards[shard_index]

    def get_shard_for_key(self, key: int | str | BytesLike) -> Session:
        """`key` is an integer from 0 to 2**64 - 1, or bytes, or a str, which stands for its UTF-8."""
        return self._shards[_native.compute_shard_index(key, self.shard_count)]

    def close(self) -> None:
        """Closes the session of every shard."""
        for shard in self._shards:
            shard.close()

    def __enter__(self) -> ShardedSession:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
