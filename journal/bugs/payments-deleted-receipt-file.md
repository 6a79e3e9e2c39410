# Payments: a gateway wrote its receipts to a deleted file

**Found by** a model tester, as a lead.

**How it showed.** The receipt directory was deleted while the gateway ran. After its restart, a shard on an old backup confirmed an overdraft.

**Cause.** `ReceiptFile::store_receipt` wrote to its descriptor, and never checked that the path still named that file.

**Fix.** It compares the two for each answer, heartbeats included, and opens or creates the file again.

**Cost.** Two system calls for each answer of a shard. To delete a receipt, stop the gateway first.

**Test.** `PaymentsShardTest.GatewayRestoresDeletedReceipts`.
