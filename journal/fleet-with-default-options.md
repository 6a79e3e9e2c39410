# A fleet with default options

**Problem.** With default options, [500 machines](where-the-time-goes.md) had over 400 needless takeovers and failed 1% of their calls. One machine has neither their stalls nor their cost per datagram.

## Questions

Each was written down before its cluster started.

1. Do 99 machines, each with the load that it has among 500, show that collapse at f9c9dc78? If so, they stand in for the fleet until the last change to control. How long are their stalls, and which datagrams do they exchange?
2. On those 99 machines, what does each group of changes to control gain, in alternating runs against f9c9dc78?
3. Does the result hold on 500 machines? A client there has two endpoints with 201 shards each, where those of the 99 have ten with 39, so its budget for watches and its standby connections are five times as stretched. The slowest of 201 hosts is slower than that of 39,
   and a new service's wait for all of its shards has never run on one etcd with 603 replicas.
