"""Each module is a scenario. Its CASES maps a case's name to the function that measures it."""

from collections.abc import Callable, Mapping

from ..benchmark import Benchmark
from ..report import Table
from . import (
    bulk,
    client,
    coexistence,
    connections,
    dead_backend,
    dense,
    encryption,
    failover,
    fleet,
    gateway,
    idiomatic,
    incast,
    isolation,
    latency,
    light,
    loss,
    one_client,
    overload,
    rebuild,
    recovery,
    replicated,
    replicated_peers,
    server,
    sessions,
    soak,
    sparse,
    stream,
    takeover,
    uncongested,
    zone,
)

SCENARIOS: dict[str, Mapping[str, Callable[[Benchmark], Table]]] = {
    module.__name__.rpartition(".")[2].replace("_", "-"): module.CASES
    for module in (
        fleet,
        server,
        client,
        gateway,
        idiomatic,
        one_client,
        light,
        sparse,
        dense,
        latency,
        encryption,
        loss,
        incast,
        coexistence,
        uncongested,
        sessions,
        isolation,
        bulk,
        stream,
        overload,
        failover,
        dead_backend,
        recovery,
        replicated,
        takeover,
        rebuild,
        replicated_peers,
        zone,
        connections,
        soak,
    )
}
