# A fleet with default options

**Problem.** With default options, [500 machines](where-the-time-goes.md) had over 400 needless takeovers and failed 1% of their calls. One machine has neither their stalls nor their cost per datagram.

## Questions

Each was written down before its cluster started.

1. Do 99 machines, each with the load that it has among 500, show that collapse at f9c9dc78? If so, they stand in for the fleet until the last change to control. How long are their stalls, and which datagrams do they exchange?
2. On those 99 machines, what does each group of changes to control gain, in alternating runs against f9c9dc78?
